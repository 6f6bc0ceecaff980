# search-of-all-volumes-never-ends

**Found by** an independent test of format 7.

**How it showed.** With tens of thousands of volumes, every renewal of a lease whose volume had forgotten its departures gave `unavailable`, so a live lease ran out.

**Cause.** The search asks one volume after another, and each attempt began the list again.

**Fix.** The hint keeps the place in the list, so attempts add up for a live lease. A resumed search cannot prove a loss, and that part is open as [ended-lease-needs-every-shard](ended-lease-needs-every-shard.md), which has the test.
