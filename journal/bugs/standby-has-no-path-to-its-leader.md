# standby-has-no-path-to-its-leader (open)

**How it shows.** An independent review cut links at random during an election, in 1,500 scripts. The two leader nodes could not reach each other, and the standby always had a working quorum and a node of every role. In seven
scripts no write was applied within two minutes. No data is lost.

**Cause.** A standby holds back while an acceptor hears from the leader, and [relays its pings](stranded-leader-keeps-its-office.md) back through the one acceptor that heard from it last. That fails in two ways.

- That acceptor hears a proxy leader but cannot send to it. The leader's ticks are still chosen by the other acceptors, so it never learns that its standby would do better. Four of the seven had such a link.
- A new leader reaches too few acceptors to take another ballot, and its proxy leader too few to open the term. It still [shows life](leaders-duel-on-slow-disks.md) to one acceptor, which reaches no proxy leader. These three scripts
  passed before that fix, which mended 131 others.

**The fixes that are left to try.** The standby could relay its ping through every acceptor that hears the leader. And a leader could stop showing life while its last probe has found no quorum. That second change
ended its three cases in a trial, and all the scripts passed, but the simulator was not run on it.

**Test.** The scripts `a_stranded_leader_gives_way_though_an_acceptor_hears_it_over_a_one_way_link` and `a_new_leader_that_has_lost_its_quorum_gives_way_to_a_standby_that_it_cannot_reach`, which are expected to fail.
