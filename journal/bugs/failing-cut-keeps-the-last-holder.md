# A cut that always failed kept the last spare holder from another

**How it showed.** In seed 31600 of [the planner's test over random layouts](../a-planner-that-cannot-stick.md), a sound partition stayed too large for good.

**Cause.** One job cut two partitions, and the volume had one holder to spare. The first partition got that, and failed every transfer. The second had to use an existing holder, which failed too.
The partition that had failed longest ago was to go first next time, but both had failed at the same moment, so the order never changed.

**Fix.** Failures are numbered, and the partition that went first is counted as the last to fail.

**Test.** `partitions_whose_cuts_failed_together_take_turns_at_the_last_spare_holder` in `planner/tests/planner/at_rest.rs`.

**Cost.** None.
