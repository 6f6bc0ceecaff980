# quick-leader-stays-stranded

**How it showed.** An independent review of [stranded-leader-keeps-its-office](stranded-leader-keeps-its-office.md) repeated its cut with
a standby that was 20 ms further from the acceptors. The stranded leader stayed, and no write succeeded for as long as the cut lasted.

**Cause.** When leader nodes were compared, being much quicker outweighed any difference in reach. A leader that no request can
reach is very quick. The same kept a leader in office that could not trim the log.

**Fix.** Speed no longer counts against a node that has a batcher where the other has none, or that can trim for more shards.

**Test.** The script `a_stranded_leader_gives_way_to_a_standby_that_is_further_from_the_acceptors`.

**Cost.** While such a cut lasts, the slower node leads.
