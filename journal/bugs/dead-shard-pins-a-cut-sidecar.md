# dead-shard-pins-a-cut-sidecar

**Found by** an independent test of a fix of [dead-shard-empties-the-sidecars](dead-shard-empties-the-sidecars.md), which caused it.

**How it showed.** A shard that a client never used was frozen, and its sidecar was then cut from the replicas. It was not served in 30 s, against 0.7 s before that fix.

**Cause.** A batcher gave one distance for all shards. One dead shard put every batcher out of reach, so none looked nearer than the sidecar.

**Fix.** We undid that fix. [A later one](dead-shard-empties-the-sidecars.md) counts the lost shards, and mends both.

**Test.** The fault case of this name.
