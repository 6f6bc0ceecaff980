# slow-replica-holds-the-archive-back

**Found by** an independent test of the archive.

**How it showed.** With one replica of three limited to 12 Mbit/s, 23 to 27 s were lost after 40 s, and nothing warned of it.

**Cause.** The follower left a replica only when that had no more to send, and a slow one always has more.

**Fix.** Each page is asked of the replica that should answer soonest, and an overdue one of a second replica too. Each replica is visited by itself, so a silent one delays no other. The archiver warns when a shard is 5 s behind. See [the design](../an-archiver-that-keeps-up.md). The script then lost 0.6 s.

**Test.** `a_slow_or_silent_replica_does_not_hold_the_archive_back` and `an_archiver_that_falls_behind_says_so`, and the slow replicas of the simulator's archive world.
