# successor-puts-both-copies-in-one-zone

**How it showed.** By reading. A shard with two replicas in two zones needs both to trim the log, so it loses no data with a zone. When one of them had a successor in its own zone and came back,
those two were enough. If the third was down meanwhile, the log was trimmed past it for as long as that lasted, and the loss of the pair's zone would have lost writes.
Shards in three zones, which are the default, were not affected.

**Cause.** Copies had to be in two zones only if the shard was in three.

**Fix.** They must also be in two while a shard in two zones has a successor.

**Test.** `a_shard_in_two_zones_is_not_trimmed_on_a_replica_and_its_successor_alone`.
