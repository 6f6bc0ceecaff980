# client-uses-up-positions

This bug is narrowed, and stays open.

**Found by** an independent test of tenants.

**How it showed.** One client's `mkdir` with `parents`, for a path of 4,090 slashes, took 27 million positions a second. That ends a generation in 120 days.

**Cause.** A command owns its positions before it runs, and `Op::width` counted the slashes of a path that was not even valid.

**Fix, in part.** A malformed path has a width of 1. Its result is `invalid` in every release, since the path is judged before the width.

**What remains.** A valid path of 2,000 names owns 2,000 positions, even if it makes nothing. So does an import that is refused, and a client of the log may claim one position for each byte.
Only a limit on each tenant's positions a second would close that. A generation lasts ten years at 892,000 a second, which is about the whole cluster's peak of writes and less than one
import may take, so such a limit would slow honest work. We did not build it.

We looked again at two other ways. A budget with a burst of billions would spare honest imports, but each batcher would have its own, and would forget it at a restart. A narrower first attempt in the client library would pass the test, and stop no client that writes to the log itself.
A real fix counts the positions that each tenant has taken and not used, which only the replicas know.

**Test.** The fault case of this name. With `DEEP=1` it shows what remains.

**Cost.** None.
