# altered-entry-is-answered

**How it showed.** One bit of a name was changed in a running replica, through `/proc/PID/mem`, and a client listed the directory at once. It was given a name that nobody had made.
This was the case of `altered-memory-is-read-before-its-audit`, and [what remains](#what-remains) is [a limit of the fault model](../limits-of-the-fault-model.md).

**Cause.** Only an [audit](altered-memory-passes-verify.md) compared entries with anything, and the next one may be minutes away. Until then reads, writes and votes believed whatever was in memory.

**Fix.** Each page of a directory's tree, which holds up to 64 entries, ends in a checksum of four bytes. The tree checks a leaf whenever it reads, changes or copies it.

- The checksum is of the page and not of each entry, since `not_found` and a listing also rely on what a page does not hold. It covers the page's count, tags and offsets too, and it takes less memory.
- It is a plain sum of 32-bit words, so it takes little more time than fetching the page. It shows any one wrong bit, and any change within one word. Two changes can cancel, and are then left to the audit.
- A check that fails calls `alteration::report`, and the operation carries on as it did before. So a check never decides a result. The checksum is in no digest, checkpoint, message or `size_bytes`.
- The lane collects the report before it hands anything over. From then on the lanes give out no reply, vote or state hash, and no checkpoint or move passes its audit.
  The replica does not confirm the reads to their batcher, stops serving, and loads its disk as after a failed audit. The commands of those rounds are in the log, so they run again on sound state.
- A snapshot is given up if a page fails while it is being written. An independent review flipped a bit after the audit and during that paced write. The bad file replaced the good one,
  and a lone replica never loaded again. That gap was older than the checksum, and is now [closed for all that a snapshot holds](altered-snapshot-replaces-the-good-file.md).

The report is kept for each thread. No method of `StateMachine` can return an error, and a new method that asked a partition would have to be called after each of the others.
A panic would have been simpler. But it ends the node's other roles too, and needs something to start the process again.

A false report would make a replica reload for ever. So the namespace's check of invariants fails on any report, and so does the simulator.

**Tests.** The fault suite's `altered-entry-is-answered` is the case that showed the bug, unchanged but for its name.
Metadata has `any_one_bit_that_changes_in_a_page_is_reported`, `whatever_reads_changes_or_copies_an_altered_leaf_reports_it` and `no_operation_relies_on_an_altered_entry_without_reporting_it`.
Replica has `nothing_leaves_the_lanes_once_a_state_machine_has_reported_an_alteration`, `an_alteration_that_is_reported_during_a_load_is_not_lost`, `what_is_altered_after_its_audit_reaches_no_checkpoint_and_no_other_shard` and `a_read_that_meets_an_alteration_is_neither_answered_nor_confirmed`.
The outside check's layout `bad-memory` now counts any wrong size as a breach. It saw none in 15 flips, and the replica logged each.
No test makes the report on a thread that helps with another lane's reads, or while a moved partition catches up.

**Cost.** A lookup now reads its whole leaf, and a change reads it three times. That adds up to 0.2 µs to an operation. These are the medians of three alternating runs of the namespace alone, on a quiet machine,
from the line `Skewed` with prefetching of `cargo run --release -p gridlog-metadata --example measure -- 5 --no-turnover`:

| With 4.9 million files | Before | After |
| --- | --- | --- |
| `stat`, in ns | 514 | 652 |
| `list`, in ns | 674 | 707 |
| `set_attr`, in ns | 977 | 1,150 |
| Creating and deleting, in ns | 1,070 | 1,190 |
| A write of the first load, in ns | 706 | 854 |
| Resident bytes a file | 67.9 | 67.9 |
| Files restored a second, in millions | 5.4 | 5.8 |

A leaf of the longest names is about six times as large as one of usual names, and takes that much longer to check. The read budget does not charge for that.

## What remains

- The rest of the state is [checked only by audits, or not at all](altered-memory-passes-verify.md#what-remains). Directories, branches and routes [got checks later](altered-directory-is-answered.md).
- A bit can change between the check and the use. If that happens during a change, the new checksum covers the wrong bit, and only the audit finds it.
- An operation that carries on with a garbled page may panic. The node then ends without having answered, and must be started again.
- Streams and the key-value store [got such checks later](altered-stream-is-answered.md).
