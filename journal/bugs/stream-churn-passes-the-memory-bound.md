# stream-churn-passes-the-memory-bound

**Found by** an independent test of the fixes of memory.

**How it showed.** Nine in ten of 66,000 small streams were deleted, and a large one filled the volume. The replica took 450 to 471 MiB against a bound of 428.

**Cause.** The store of streams did not compact, so a few survivors pinned their pages.

**Fix.** A pass now copies each stream's chunks and the nodes of its maps, and the lane moves each partition's own fields. In three runs the peak was 325 to 334 MiB.

**Test.** The fault case of this name, and `a_pass_moves_every_record_in_small_steps_and_changes_nothing`.

**Cost.** A pass copies all records once. It runs only when the process has used half of what it may take beside the state.
