# A destination that died held up the relief of a full shard

**How it showed.** In an independent review, on real processes. The planner was moving part of a volume off a full shard, and both replicas of the destination were killed. A third shard was empty.
The job had not ended 70 s later, and the full shard still gave `no_space`.

**Cause.** A job goes on past a failed transfer. So it waited in vain for each of the rest, three at a time, and then made three more passes. Each wait was 10 s, and
[had become 40 s](slow-log-times-out-large-renames.md). Meanwhile the planner counted what the job had yet to move as gone from the full shard, and so moved no other volume.
Even without the job it would have left that volume alone, since it planned nothing for one that had a part on a dead shard.

**Fix.** A job fails once one of the shards that it moves entries between has reported nothing for 5 s. A move may be dropped at any step, as it already was when the planner was paused.

A volume with a part on a dead shard may now relieve another shard with its other parts. It still gets no job of any other kind.

**Test.** `a_destination_that_dies_during_a_relief_does_not_hold_up_the_next` in `planner/tests/planner/progress.rs`, which fails if either half of the fix is left out.

On real processes, writes now succeed again 13 s after the kill.

**Cost.** If no replica of a shard answers the planner for 5 s, the jobs there are planned again. What they have moved stays moved.
