# dead-shard-empties-the-sidecars

**Found by** an independent test of the write and read paths.

**How it showed.** With home replicas, one shard froze. All the clients of a sidecar left it, though no batcher could reach that shard.

**Cause.** A batcher learns of a shard only by using it. The batchers behind the sidecars are idle, so they seemed to reach everything.

**Fix.** In a cluster with sidecars, the other batchers send each unused shard a report every 2 s. They call a shard out of reach as soon as they refuse its requests, which is before a sidecar does.
Letting only the clients that need the shard leave would not do, since with one large volume that is every client.

**Test.** `an_idle_batcher_looks_nearer_than_a_sidecar_only_if_it_reaches_the_silent_shard`. In the fault case the sidecar now keeps 100% of the writes, and it kept none.

**Cost.** Each such batcher has a link to every shard, and wakes for its reviews while it is idle.
