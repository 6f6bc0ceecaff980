# crashing-spare-blocks-healing

**Found by** [the simulator's bad spares](../checking-health-and-spares.md).

**How it showed.** A spare acceptor died again and again before it had synced its copy. The healer stayed with that attempt, and neither tried the next spare nor rebuilt a replica.

**Cause.** A spare times its own copy, and falls silent once that has stood still for an absence. Each new process began that time afresh. The leader's own limit is five minutes.

**Fix.** A repair fails if a spare answers under another incarnation. The healer then tries the next spare, or shrinks the grid, as after any failure. An operator's change goes on as before.

**Tests.** `a_spare_that_keeps_crashing_as_it_copies_makes_way_for_the_next`, and that world.

**Cost.** A sound spare that is restarted during its copy is passed over for one absence.
