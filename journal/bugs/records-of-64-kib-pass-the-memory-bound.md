# records-of-64-kib-pass-the-memory-bound

**Found by** an independent test of streams.

**How it showed.** With records of 64 KiB, 964 MiB were counted and the process held 1,966, against a bound of 1,462.

**Cause.** A large record was one allocation, and its length put it just over a size of the allocator's, which then took up to twice as much.

**Fix.** A chunk keeps its bytes in blocks of 1 KiB. Chunks, digests and checkpoints are as before. Counting the allocator's size instead would have halved
what a shard holds, and would have left streams open to [churn](churn-passes-the-memory-bound.md). Now 965 MiB are counted, and the process takes 995.

**Test.** The fault case of this name. `nothing_that_is_stored_changes_without_a_new_version` shows that the stored bytes are the same.

**Cost.** An allocation for each KiB, whose time was not measured. Records are counted as 3% more than their bytes.
