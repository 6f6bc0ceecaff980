# standby-has-no-path-to-its-leader

**How it showed.** An independent review cut links at random during an election, in 1,500 scripts. The two leader nodes could not reach each other, and the standby always had a working quorum and a node of every role. In seven
scripts no write was applied within two minutes. No data was lost.

**Cause.** A standby held back while an acceptor heard from the leader, and [relayed its pings](stranded-leader-keeps-its-office.md) back through the one acceptor that heard from it last. That failed in two ways.

- That acceptor hears a proxy leader but cannot send to it. The leader's ticks are still chosen by the other acceptors, so it never learns that its standby would do better. Four of the seven had such a link.
- A new leader reaches too few acceptors to take another ballot, and its proxy leader too few to open the term. It still [shows life](leaders-duel-on-slow-disks.md) to one acceptor, which reaches no proxy leader. These three scripts
  passed before that fix, which mended 131 others.

**Fix.** The acceptors that hear the leader take turns to relay the standby's ping. And a leader does not show life in that way while its last probe has found no quorum. Neither changes which promises or votes count.

**Test.** The scripts `a_stranded_leader_gives_way_though_an_acceptor_hears_it_over_a_one_way_link` and `a_new_leader_that_has_lost_its_quorum_gives_way_to_a_standby_that_it_cannot_reach`. All 1,500 random scripts now serve.
Of 3,500 more, three did not, and all of those have the cuts of [unheard-proxy-keeps-its-leader](unheard-proxy-keeps-its-leader.md).

**Cost.** None that is known. The number of messages is the same.
