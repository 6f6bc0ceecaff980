# full-volume-takes-a-neighbours-results

**Found by** an independent test of the fixes.

**How it showed.** A tenant held 7.9 MiB of results, a quarter of its share. Another tenant filled its own volume, and the first one's numbered creates and deletes were refused.

**Cause.** The fix of [results-of-a-full-volume-stop-all](results-of-a-full-volume-stop-all.md) shrank the whole pool with the free memory, and judged all that a tenant held against it.

**Fix.** The whole pool is a quarter of the limit again. Only what a tenant has added since the shard became nearly full is judged against the free memory.
The least that it may add is now 2 MiB and not 4, which was more than a full volume leaves under a limit of 64 MiB. See [One count of memory](../one-count-of-memory.md).

**Test.** The fault case of this name, and `a_tenant_keeps_its_results_and_may_add_sessions_when_another_fills_the_shard`.

**Cost.** A replica that restarts takes what tenants then hold as their baseline, so each may add its share of the remainder once more.
