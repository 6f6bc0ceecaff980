# A snapshot of altered memory replaced the good file

**How it showed.** An independent review changed bits in a shard's only replica, through `/proc/PID/mem`, after [audits](altered-memory-passes-verify.md) and [checks of pages](altered-entry-is-answered.md) had been built.

| Attack | Before | After |
| --- | --- | --- |
| A name, at rest, with one replica and with three | Already found | Found, and the backup restores |
| A directory's limit, while its snapshot is being written | The file replaced the good one and never loaded. The shard was lost | The file is discarded, and the replica reloads |
| A session's TTL, and the setting | Saved, and never noticed | Found at the next slot |
| A session's ID, in the table and beside its results | Saved, and a repeat got `session_expired` | Found before a file is replaced. A repeat gets the first answer |
| `restore --check` of a backup that `766c1b1c` took of altered memory | Passed, though the restore failed | Fails, and names the file |

Reading found more of the kind. The audit did not compare a directory's ID with its entry, so entries that were added after a change to it passed the audit and failed the load. The key-value store's count of entries
was not audited. A manifest waited in memory, unchecked, until the last snapshot was written. A move's chunk had no checksum, and the key-value store loads any bytes that decode.

**Cause.** The audit ran before a paced write that can take minutes, and it covered neither the global state nor the buffers. `--check` compared only checksums, which had been taken of the bad bytes.

**Fix.** One rule serves every state machine. A snapshot is encoded once only to be summed, then audited, and summed again as it is written. The audit finds a bit that changed before it, and the sums find a later one.
The manifest, the two buffers of a file and a move's chunk are summed in the same way. Any difference is an alteration: the draft is discarded, and the replica loads its disk.

The audits also cover more.

- The session table has a running checksum. The lane has one of the placement, and one of its counters and settings, which it checks before each run of slots.
- The checksum of a session's stored results includes their floor and tenant, and each partition sums its sessions' IDs.
- The audit checks a directory's ID, the key-value store's count and the change feed's positions, and that the lock queue would load.

`restore --check` now runs the restore's own replay and audits, with no replica to write for.

| Other way | Why not |
| --- | --- |
| Each machine adds up its digest as it writes | It would save a pass. But every machine would have to do it, and it leaves out the stored results and the header. The namespace [has since done so](../what-sets-the-peak.md#a-checkpoint-in-one-pass) |
| Audit again after the write | The write frees the state as it goes, which is what bounds the memory of a checkpoint |
| Load the draft before installing it | It takes a second copy of the partition, and does not see bytes that load wrongly |
| Compare the lanes' copies of the global state | A small replica has one lane |

**A wrong guess.** The first version audited the sessions only with the manifest, which is written last. By then the sweep had dropped the altered session's results, and a snapshot without them had replaced the good one.
After the reload a repeat ran again. So the sessions are now checked after each file's snapshots, before it is installed.

**Tests.**

- Replica's `altered.rs` has `a_bit_that_changes_unnoticed_during_the_write_reaches_no_checkpoint_and_no_other_shard`, and two tests of chunks that change on their way.
- `a_manifest_that_is_altered_while_it_waits_for_its_snapshots_is_not_written` and `a_file_is_not_finished_if_a_bit_changes_in_either_of_its_buffers`.
- Each new part of an audit has a unit test beside it, except the lock queue's and the namespace's reservations'. Only the attack above shows that the sessions are checked before each file.
- Backup's `a_check_fails_if_a_snapshot_does_not_load_though_every_checksum_is_right`.

**Cost.** These are seconds of one core for 2.9 million files, in the test profile on a busy machine, as the medians of three runs. A checkpoint's audit and encoding together rose from 0.75 to 1.03 s, and its clone is held that much longer.

| Audit | Encoding | Encoding and summing |
| --- | --- | --- |
| 0.55 | 0.21 | 0.24 |

The rest was not measured. A write has one more addition when its floor rises. A run of slots hashes about 100 bytes twice, and a session's renewal hashes that session twice. Each file of a checkpoint pauses each lane for one pass over its sessions,
which is likely to show with hundreds of thousands of them. `restore --check` needs the memory and the scratch space of a restore.

## What remains

A bit that changes *before* the first sum, in state that has no checksum, is saved as it is. That was true of open transactions, watches and limiters, which [now have checksums](altered-transaction-is-saved.md).
[The list of what has none](altered-memory-passes-verify.md#what-remains) is [a limit of the fault model](../limits-of-the-fault-model.md).

A replica panics, as it may on a garbled page, if it reviews the expiry of a session whose ID has been altered. The slower runs of that attack met this. It ends without replacing a file, and must be started again.

## Independent review

The review asked of each new check whether sound state can fail it. One could: [the comparison of a directory's ID with its record's](mended-volume-fails-its-audit.md), after an uneven restore.
No audit failed in upgrades from format 3, moves, catch-ups or restores with frequent checkpoints. `restore --check` passed the even, uneven and restored clusters' backups of those runs, and changed nothing in the samples.
It refused all of 80 backups in which one file was flipped, cut, exchanged or missing.
