# log-takes-a-large-snapshots-room

**How it showed.** An independent review of [shared-disk-deadlock](shared-disk-deadlock.md) gave each host one snapshot of 306 MiB, and a disk with room to
write it again. Two replicas were down until the log was full. When they returned no checkpoint fitted, so nothing was trimmed and writes never resumed.

**Cause.** The log left twice its own size free. A checkpoint must write a whole file beside its old version, however small the change, so any disk with
less than about one and a half times that file free could be filled for good.

**Fix.** The log also leaves room for the largest file of any replica on its disk, and for what the log may add to it. Only space that is really free counts.
The replica may be down, so the acceptor reads the sizes from the folders beside its own, five times a second. A log of up to 8 MiB is exempt. Otherwise a large
file that never changes, on a disk that could not rewrite it, would stop writes that work today.

A file that the replica kept as ballast would need no knowledge of folders. It was rejected because replicas that share a disk could no longer take turns.

**Test.** Storage `the_log_leaves_room_for_a_replicas_file_that_is_larger_than_itself`, the test in `node/src/neighbours.rs`, and the fault suite's case of this name.

**Cost.** On such a disk the log is full sooner. A replica that shares the disk from a folder somewhere else is not seen, and gets only twice the log.

## The journal took that room too

**How it showed.** With every node up, an import stopped all writes for good in 2 of 9 runs of the case's first half. In one, two replicas had a snapshot of 199 MiB and a
journal of 124 MiB. Their state now needed a file of 307 MiB, and 294 MiB were free.

**Cause.** The journal and the vote log each left room to write the largest file again at its old size. But a checkpoint adds what the journal holds to the
snapshots, and frees the journal only afterwards. When an import outran the checkpoints, the next one no longer fitted.

**Fix.** Both now count that growth. The journal takes a slot only if there is room for it twice, beyond the growth by what it already holds (`journal_writer.rs`).
The vote log leaves room for the largest file and for the part of the journal that the manifest does not cover (`storage/src/checkpoint/room.rs`). It used to look
every two seconds, which left the room that a checkpoint had just freed unguarded for that long.

**Test.** Replica `the_journal_leaves_room_for_the_snapshots_to_grow_by_what_it_holds`, with the planted bug `journal-takes-the-snapshots-room`. Storage
`the_room_for_a_checkpoint_counts_the_journal_that_the_manifest_does_not_cover`. The fault suite's case counts a snapshot that is never written as the bug.

**Cost.** The journal gets half of a tight disk's room, where it had all, even if its commands add nothing to the state. Beyond that a replica saves by checkpoints alone.
A disk must still hold the state and a second copy of its largest file.

## A snapshot grew, and the journal stayed

**How it showed.** The case failed in CI during its imports, with every node up, and passed on a quiet machine. We paused the replicas' checkpointer threads at random,
and writes stopped for good in 1 of 16 runs. Two disks of 710 MiB each held a snapshot of 197 or 198 MiB and a journal of 214 or 222 MiB. The state needed a file of 299 MiB, and at most 258 MiB were free.

**Cause.** The last fix counted the growth once, on the assumption that the journal is freed as soon as the snapshots have grown. But only a manifest frees it, and the save of a busy partition
writes none. Such a save took the snapshot from 75 to 198 MiB, while the import filled the journal to its limit. The next checkpoint needed room for those 123 MiB a second time.
A crash between a snapshot and its manifest did the same. Our first guess, the vote log's spare segments, was wrong: the votes took about 40 MiB.

**Fix.** The journal and the vote log count the growth twice, by one function (`room_to_grow` in `storage/src/checkpoint/room.rs`). However often a snapshot is replaced, two copies of it then fit
beside the journal. Checkpoints become due earlier in proportion. Forbidding the save on a tight disk would have left the crash, and the disk need not be tight when the save begins.

**Test.** Replica `a_checkpoint_fits_after_a_busy_partition_has_grown_and_freed_no_journal` and `a_checkpoint_fits_after_a_crash_between_a_grown_snapshot_and_its_manifest`.
Neither depends on the clock, and both fail with the planted bug `growth-counts-once`. The fault case is unchanged.

**Cost.** The journal gets a third of a tight disk's room, where it had half.

**What the rule still assumes.** A command adds no more to a snapshot than its own size. And growth from slots that are only in the vote log counts once, so after a crash between a snapshot and its
manifest it must fit in the 64 MiB of slack. We saw neither fail. A replica that is stuck in either way loses nothing, and goes on once its disk has more room.
