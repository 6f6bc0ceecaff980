# stream-churn-passes-the-memory-bound

**Found by** an independent test of the fixes of memory.

**How it showed.** Nine in ten of 66,000 small streams were deleted, and a large one filled the volume. The replica took 450 to 471 MiB against a bound of 428.

**Cause.** The store of streams does not compact, so a few survivors pin their pages.

**Open.** The fault case of this name shows it.
