# retry-after-forget-ends-a-follower

**Found by** an independent test of the clients' fixes. It showed in two runs of two, and its control passed.

**Cause, by reading.** The retry drops `wait`, so `last_delete` is ignored, and `Cursor.wait` catches only `NotFound`.

**Open.** No fix has been tried, and the gate has no test of it.
