# shrunk-grid-never-grows

**Found by** an independent test of healing.

**How it showed.** In one zone or two, a grid that had shrunk never grew again, though every node was back.

**Cause.** Growth asked for a zone that the column did not use.

**Fix.** Growth follows `may_replace`, with the acceptor that left as the old node. That alone would be unsafe in two ways. The acceptor may be moved
meanwhile, so the guard also judges the grid as it would be once grown. And a seat may pass into its zone meanwhile, so `pass_seat` then records the
acceptor that gave up that seat instead. If the acceptor has been removed from a cluster in two zones, only `grid reshape --force` grows the grid.

**Test.** `a_grid_in_fewer_than_three_zones_grows_again`, `a_zone_that_has_got_its_seat_back_from_another_gets_no_second` and
`the_guards_hold_while_the_grid_is_shrunk`.
