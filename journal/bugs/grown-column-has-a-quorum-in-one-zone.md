# grown-column-has-a-quorum-in-one-zone

**Found by** the simulator, as `gridlog-sim --healing --seed 7101342`.

**How it showed.** In three zones, the healer grew a column from the zones a, c to a, c, a, though zone b had spares. Zone a then held a write quorum, and
its loss could lose writes. The oracle called that a change that had been refused, since it was neither a repair nor asked for.

**Cause.** The column had shrunk from a, b, c to b, c, and an operator had then passed b's seat to zone a. `healing.unseated` still named zone a.
Only `Membership::pass_seat` kept that record up to date, and neither the simulator's operator nor a command of release 0.2 calls it. The fix of
[shrunk-grid-never-grows](shrunk-grid-never-grows.md) trusted the record alone.

**Fix.** Either of two changes ends this run.

- The leader derives `unseated` for every change, whoever asked for it, in `Membership::carry_unseated`.
- `FaultSets::may_grow` gives a zone a second seat only if the cluster has no third. That also covers a record that a leader of release 0.2 has left stale.

The oracle now names such a change for what it is. In two zones it excuses only growth into the unseated acceptor's zone.

**Test.** That seed, and `in_three_zones_no_column_grows_into_a_zone_that_it_has_whatever_it_has_left`.

**Cost.** A column that was forced to have two seats in one of three zones does not get them back by itself. It waits for a spare in the third.
