# Leads that nobody has followed

Independent tests left these. None has been repeated or ruled out.

- **A possible divergence, by reading.** A transfer of format 4 might commit after `upgrade finish` into a partition with no layout. A checkpoint drops `has_repaired_trash_flags` there (`namespace/checkpoint.rs`), so a reloaded replica could differ.
- **A batcher stayed cut off, once.** `health` still said so 70 s after all links were back. That followed short cuts and two restarts during the replacement of an acceptor, with `fan_out = 0` and `short_path = false`. Its last line was "large messages are late or lost", just as the epoch changed.
- **Python leases were lost, once,** when another client's renames made their paths 75 KB and 300 KB long. That may be [the known limit](bugs/lease-cannot-follow-the-longest-paths.md).
- **An `undelete` on a full shard gave `no_space`, once,** where `quota_exceeded` was expected. `assume_space` may leave `would_grow_when_stopped` set.
- **Expired trash may go unreaped, by reading,** if the planner's `view.homes` is incomplete with many volumes.
- **`a_planner_that_keeps_failing_is_mended_by_mending_the_shard_that_is_full` fails on four cores,** and passes on the gate's eight. The planner planned no cut. It plans none for load unless it counts at least 1.25 cores for a shard, which is the first thing to check.
