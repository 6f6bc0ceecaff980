# dead-shard-empties-the-sidecars (open)

**Found by** an independent test of the write and read paths.

**How it showed.** With home replicas, one shard froze. All the clients of a sidecar left it, though no batcher could reach that shard.

**Cause.** A batcher learns of a shard only by using it. The batchers behind the sidecars are idle, so they seemed to reach everything.

**What was tried.** In `8e5e5611` the other batchers sent each unused shard a report every 2 s, and called a shard out of reach before a sidecar did. The sidecar then kept all its writes.
But an independent test found a worse bug, `dead-shard-pins-a-cut-sidecar`. One dead shard put every batcher out of reach, so a client never left a sidecar that was cut from all the replicas. We undid the change.

A batcher reports one distance for all shards. A fix needs those probes, and also a distance that grows with the number of shards that are lost.
Letting only the clients that need the shard leave would not do, since with one large volume that is every client.

**Test.** The fault case of this name is expected to fail.
