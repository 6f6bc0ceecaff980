# second-restart-loses-the-word

**Found by** an independent test with random restarts.

**How it showed.** One acceptor of three had long been down. A second was restarted, and was killed or stopped again just after it had started. The cluster then waited for the first, or for `gridlog vouch`.

**Cause.** A process emptied the [resume record](one-down-one-restarted.md) when it read it, and wrote its own only after its first sync. It could not simply keep the old one, since its first write ends the disk with another incarnation.

**Fix.** The record stays until the process's first effects replace it. If the machine vouches for the disk, the new record allows two ends of it: the last write that this process found, or any write of its own.
After its first sync, the record is as before.

**Why it is safe.** The process has checked the disk that it found, and each of its own writes extends that disk. Until its first sync it acknowledges nothing, and the record is replaced before any reply that waited for that sync.
So either end has all that was acknowledged. The model's rule is unchanged: `word_left_by` already lets a process that holds its machine's word leave it at any moment.

The incarnation is stored behind the record, so that release 0.2.0 and this one read each other's records.

**Tests.** `a_process_can_crash_again_and_again_at_any_point_of_its_first_write`, and `a_process_replaces_the_record_that_it_was_given_before_it_answers_anybody`.
The second takes over from the file's unit test, which had demanded that reading a record empties it.
