# archiver-misses-deleted-objects

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** After one segment was deleted, a site that was lost 30 s later lost 33.5 s.

**Cause.** The archiver listed the store only at its start.

**Fix.** It lists each shard's newest base and the journal since, one shard at a time. If those do not reach as far as what it has stored, or a membership is missing, it warns and takes a base.

**Test.** `a_lost_segment_or_part_is_noticed_and_a_base_follows`, and the thief of the simulator's archive world.

**Cost.** A listing for each shard, at most every 10 s and for at most a quarter of the time. With many shards whose bases are nearly a day old, a loss may take minutes to notice.
