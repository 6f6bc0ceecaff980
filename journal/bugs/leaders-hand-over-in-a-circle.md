# leaders-hand-over-in-a-circle

**How it showed.** An independent review gave three leader nodes links to one, two and three proxy leaders, and put them 0, 8 and
20 ms from the acceptors. They held 107 elections in 10 s, and did not stop.

**Cause.** A node outdoes another if it reaches more and is not much slower, or if it is much quicker. Two nodes never outdo each
other, but three can: the second reached more than the first, the third more than the second, and the first was much quicker than the third.

**The first fix was not enough.** The leader looked one step ahead, and did not give way to a standby that a third node would soon outdo. A second review found a circle of four,
with 142 elections in 10 s, and one that went through the rule for a standby that is *usually* quicker.

**Fix.** All leader nodes now stand in one order. It compares, in turn: whether a node reaches a quorum of acceptors, whether it would get requests, reach the shards and trim the log, its class of speed, and the rest of
its reach. The classes end at 10, 40 and 130 ms, and so on, so a node that is much quicker than another is always in a better class. A leader still gives way only for a clear gain, and now only to a
node that is higher in the order. Between equals it gives way only to one whose usual delay is lower. Every handover thus raises one measure, and no circle of any length is possible while the nodes stay as they are. The
look ahead is gone.

**A third review** found two more faults. The classes followed each node's own `patience_ms`, so two leaders with 300 and 100 ms disagreed on the order, and held 33 elections in 10 s. The classes are now the same for all.
And speed came before reaching a shard at all. A leader whose only proxy leader was cut from every replica kept its office against a standby that was 12 ms slower, and writes took up to 45 ms in place of 1.

**Test.** The scripts `three_leaders_do_not_hand_over_in_a_circle`, `three_leaders_do_not_circle_when_the_slow_ones_are_far_from_the_proxies_too`, `four_leaders_do_not_hand_over_in_a_circle`,
`leaders_with_different_timeouts_do_not_hand_over_to_each_other_for_ever` and `a_leader_whose_only_proxy_reaches_no_replica_gives_way_even_to_a_slower_standby`.

**Cost.** A leader keeps its office although a standby reaches more proxy leaders or replicas, if that standby is in a slower class, even by a little. However low `patience_ms` is, a leader within 10 ms gives way for speed only to a standby on another host that is usually quicker.
