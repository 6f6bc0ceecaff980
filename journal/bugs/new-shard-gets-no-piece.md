# new-shard-gets-no-piece

**How it showed.** The test `a_volume_outgrows_its_shard_once_another_has_been_added` ran out of its 60 s now and then on busy cores, as it had at `6d81b22`. That had been put down to
the lack of CPU. In fact the planner had come to rest, with the whole volume on the old shard.

**Cause.** A partition is cut at a quarter of the memory limit once there are several shards. The second shard counted as soon as `shard rebalance` began, but can take a piece only when that has
ended. If the planner looked in between, it cut the volume and kept every piece on the old shard. The pieces were then small enough to be left alone until that shard was 60% full.

**Fix.** A shard counts only once it has its first partitions.

**Test.** The planner's `a_partition_is_not_cut_for_a_second_shard_until_that_can_take_a_piece`.

**Cost.** That cut waits for the rebalance to end.
