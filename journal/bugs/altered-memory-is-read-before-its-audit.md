# altered-memory-is-read-before-its-audit

This is the remainder of [altered-memory-passes-verify](altered-memory-passes-verify.md#what-remains), which lists what is checked and what is not. It stays open.

**Who found it.** A review of that list. It pointed out that risk goes by bytes and time, and that some large structures had no check at all.

**Fix, in part.** These are now checked when they are used:

- [The contents of streams and of the key-value store](altered-stream-is-answered.md).
- Each entry of the index of leases. Its checksum fits in what was padding, so the state's size is unchanged.
- The keys of locks. A search of the granted locks checks the two between which it ends, and a search of the waiting ones checks each that it visits.
- A partition's own number.

**Tests.** `a_search_reports_an_altered_entry_of_the_index`, `a_search_that_an_altered_lock_misleads_reports_it` and `no_answer_relies_on_a_partitions_altered_number`.
`no_search_relies_on_an_altered_key_of_the_map_of_chunks` shows a part that remains, and is expected to fail.

**Cost.** Eight bytes for each lock, and a short hash for each lock or lease that a search visits. The time was not measured.
