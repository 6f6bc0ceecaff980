# unused-shards-fill-a-batchers-memory

**Found by** an independent test of the write and read paths.

**How it showed.** With home replicas and no fault, a batcher whose clients left shards unused grew by about 1 KB a write, to 325 MiB in two minutes.

**Cause.** Every renewal of a session was counted as in flight at every shard, until that shard's next pong. A shard that gets no work gets no report, and so sends no pong.

**Fix.** Such records are counted only against the shards that have lately been sent a report. They cost every shard the same, so any one window bounds a flood of them.
A renewal that finds no shard in use has a report sent to one. Leaving out only the shards without a window would have let each of the others keep half a window of entries.

A tenant's row of flows is dropped at a later report to each shard that it has used. So an unused shard keeps only the tenants of its last reports, and we left that alone.

**Test.** `crates/testing/sim/tests/heaps.rs` runs a steady load for 50 s and for 100 s, and counts the bytes that are freed when each node's roles are dropped. So it covers every queue and table, with no list of them.
It also showed that a relay keeps a count for each vote that comes after its quorum. That table stops at 4,096 counts, or about 0.5 MB.

**Cost.** A shard that a batcher does not use has no say in how many sessions that batcher opens.
