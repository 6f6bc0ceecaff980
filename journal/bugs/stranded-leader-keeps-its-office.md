# stranded-leader-keeps-its-office

**How it showed.** The leader and one proxy leader could reach only each other and the acceptors. The standby and all other
nodes were fully connected, but no write or read succeeded for as long as the cut lasted.

**Cause.** A standby holds back while an acceptor hears from the leader, and the leader's ticks were still being chosen. The
leader gives way to a standby that would do better, but it learnt of that only from the standby's pings, and that link was cut
too. The comparison also ignored the batchers, so a proxy that no batcher could reach counted as much as any other.

**Fix.** A standby that is held back by an acceptor sends its ping through that acceptor and the proxies, and the leader's
invitation returns by the same path. That is the path that the ticks take. A link on it may work only one way, so [the acceptors take turns](standby-has-no-path-to-its-leader.md). It also serves a leader
that is cut from the acceptors, which a comparison through the acceptors alone would not. Each proxy now says whether a batcher
pings it, and that counts first.

The rules of elections are unchanged. It is still the leader that decides, by an order in which two nodes never outdo each
other, so a standby that is merely alone in missing the leader deposes nobody.

**Test.** The scripts `a_leader_that_is_stranded_with_one_proxy_gives_way_to_a_standby_that_it_cannot_reach`,
`a_leader_whose_only_proxy_has_no_batcher_gives_way` and `a_leader_stays_if_its_standby_would_do_no_better`, and the fault
suite's case of this name.

**Cost.** A new message, `Relay`. While the link between two leader nodes is down, the standby sends one through each proxy after
each of its probes, which come every 20 to 30 ms.
