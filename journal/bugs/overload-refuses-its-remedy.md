# An overloaded shard could refuse the move that would relieve it

**How it showed.** `more_replicas_end_an_overload_of_reads_and_more_shards_one_of_writes` failed once on a busy machine. `gridlog shard rebalance`, which `health` advises, said "no replica of shard 0 is serving".

**Cause.** The replicas of an overloaded shard now and then fall too far behind to serve. The command judged by one survey, and refused the move if that fell in such a moment.

**Fix.** Before it plans, the command waits up to 20 s for a shard whose replicas are only behind.

**Test.** `a_rebalance_waits_for_a_shard_that_has_fallen_behind`, with real processes.

**Cost.** A move from or to a shard that stays behind is refused 20 s later.
