# growth-seats-two-on-one-host

**Found by** an independent test of healing.

**How it showed.** The grid had shrunk, and an operator moved the unseated acceptor to a second name of a machine that had a seat. The leader logged the alias, and the healer seated that acceptor all the same. The machine then acknowledged a write alone.

**Cause.** A column could grow into any place in which its unseated acceptor was by then, so that acceptor itself always fitted.

**Fix.** `FaultSets::may_grow` gives no host a second seat, unless the whole cluster is on it.

**Test.** `an_unseated_acceptor_that_has_moved_to_the_host_of_a_seat_is_not_seated_again`.

**Cost.** On just two hosts, a grid that has shrunk grows only by `grid reshape --force`.
