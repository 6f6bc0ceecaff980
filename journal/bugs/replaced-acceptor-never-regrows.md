# replaced-acceptor-never-regrows

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** In two zones, an acceptor of the larger died, and the grid shrank. `member replace` put a new one on the same host. The grid stayed at two rows beside that spare.

**Cause.** `healing.unseated` kept the ID of the removed acceptor. A former member is in no fault set, so nothing said any longer that the zone had had two seats.

**Fix.** When that node is removed, the leader records its nearest neighbour in its place: a node on its host or in its zone, with no seat in the column.
Letting a column with an unknown past grow anywhere was rejected. After a lost zone had been drained, the healer would have put a write quorum in one of the other two.
If the node has no such neighbour, the column grows only into a zone that it does not use, or by `grid reshape`.

**Test.** `a_grid_in_two_zones_grows_into_the_zone_of_an_acceptor_that_has_been_removed`, and the fault case of this name.

**Cost.** None.
