# backup-stalls-on-slow-reads

**How it showed.** Once, in the outside check, with every replica's reads delayed by 20 ms and no node down, `backup --timeout 40` ended after 47 s with "could not copy shard 1: no answer in time".
It did not show again in 27 runs, and the logs were not kept.

**Cause.** A backup waited 10 s for an answer, whatever `--timeout` said. Then it dropped the connection and asked again, behind the question that the disk still had. So answers that took over 10 s never arrived.
An answer waits for a save of the journal, which is several syncs, and a page of a sparse journal can take many reads. That gives the same message, but it is not known that it is what happened in that run:
by reading, 20 ms for each read explains no answer of 10 s without other load on the disk.

**Fix.** The wait doubles, up to `--timeout`, whenever it has run out once more than the shard has replicas. So one hung disk is still left after 10 s. A backup does not give up on a wait that was cut short:
it first waits the whole of `--timeout`. A backup from replicas waits that long for what it asks before it copies, since no other replica can answer.

**Tests.** `a_backup_ends_if_each_answer_comes_within_its_timeout` and `a_backup_soon_leaves_hung_disks_and_gives_up_if_all_are_hung` in `crates/log/backup/src/shard/tests.rs`, in simulated time.
For a backup from replicas, `a_slow_disk_is_given_the_whole_timeout_for_each_question_before_the_copy` in `crates/log/backup/src/salvage/tests.rs`.

**Cost.** If the disks of all of a shard's replicas hang, a backup fails after two to three times `--timeout`. Once the wait has grown, a source that hangs is left later.
