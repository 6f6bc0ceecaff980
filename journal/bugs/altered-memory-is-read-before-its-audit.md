# altered-memory-is-read-before-its-audit

This is the remainder of [altered-memory-passes-verify](altered-memory-passes-verify.md#what-remains), which lists what is checked and what is not. What is not checked is [a limit of the fault model](../limits-of-the-fault-model.md).

**Who found it.** A review of that list. It pointed out that risk goes by bytes and time, and that some large structures had no check at all.

**Fix, in part.** These are now checked when they are used:

- [The contents of streams and of the key-value store](altered-stream-is-answered.md).
- Each entry of the index of leases. Its checksum fits in what was padding, so the state's size is unchanged.
- The keys of locks. A search of the granted locks checks the two between which it ends, and a search of the waiting ones checks each that it visits.
- A partition's own number.
- The keys by which the index of leases finds a chunk. A search checks the two between which it ends.
- The backlog of a moving partition, which can take hundreds of MiB for minutes. It is summed as it grows, and checked before it runs.
- The keys of a lane's partitions, live or freed. An altered one made a whole volume look empty, and left it out of the next checkpoint's survey. A miss is now confirmed in a bitmap, and a survey compares all keys with that.
- Unconfirmed messages and aborts, before they are submitted again.
- The topics of recorded changes.

**Tests.** `a_search_reports_an_altered_entry_of_the_index`, `a_search_that_an_altered_lock_misleads_reports_it` and `no_answer_relies_on_a_partitions_altered_number`.
The later five have `no_search_relies_on_an_altered_key_of_the_map_of_chunks`, `a_backlog_with_any_altered_bit_is_reported_and_not_run`, `a_partition_whose_key_is_altered_is_not_taken_for_an_unused_one`,
`an_altered_record_is_not_submitted_again_without_a_report` and `no_watcher_misses_the_changes_under_an_altered_key_without_a_report`.
`a_pointer_to_the_wrong_sound_chunk_gives_no_wrong_answer` shows a part that remains.

**Cost.** Eight bytes for each lock, 8 KiB for each lane, a pass over each backlog, and a short hash for each lock or lease that a search visits. The time was not measured.
