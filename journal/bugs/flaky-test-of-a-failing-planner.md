# A test of a planner that keeps failing failed on slow machines

**How it showed.** `a_planner_that_keeps_failing_is_mended_by_mending_the_shard_that_is_full` waited in vain for the planner's first failure, on busy cores.
On one core shared with six busy loops it failed twice in two runs.

**Cause.** The test was wrong. It needs a volume that is busy, and made it so with 32 readers that each `stat` one file after another.
The planner goes by the estimated cost of the requests, and those reach its threshold, 0.002 of a thread, only at about 7,000 a second. Nothing promises that rate.
In the failed runs the replicas reported less than the threshold, so the planner was right to try nothing.

**Fix and test.** The 32 readers now list the directory, each from its own name. An answer has at least 32 names of 200 bytes, and the estimate grows with the answer.
The test's waits, limits and assertions are the same. On the same starved core it passed twice in two runs.

**Cost.** None.
