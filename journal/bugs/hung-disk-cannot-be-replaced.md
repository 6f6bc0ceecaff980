# hung-disk-cannot-be-replaced

**How it showed.** An acceptor's syncs hung while its process lived. `member replace` had not ended after 90 s, when the new acceptor was nearer to the old one than to the others.

**Cause.** The hung acceptor still listed its votes, from memory, and was the first to do so. The new acceptor fetched only from it, gave up, and chose it again.

**Fix.** A late fetch goes to the whole column, as [shard-never-catches-up](shard-never-catches-up.md) describes. The others may have trimmed the slots meanwhile. So an acceptor
answers from memory, without waiting for its disk, that a fetch asks only for trimmed slots, and the asker surveys again at once.

The hung acceptor is not left out of the survey. An acceptor that rejoins must list *all* its sources, or it could miss a vote.

**Test.** The scripts `an_acceptor_whose_disk_hangs_can_be_replaced` and `a_replica_learns_that_the_log_is_trimmed_though_the_holders_disk_hangs`. The fault suite's case of this name, unchanged.

**Cost.** None beyond that fix's.
