# dead-shard-empties-the-sidecars

**Found by** an independent test of the write and read paths.

**How it showed.** With home replicas, one shard froze. All the clients of a sidecar left it, though no batcher could reach that shard.

**Cause.** A batcher learns of a shard only by using it. The batchers behind the sidecars are idle, so they seemed to reach everything.

**What was tried.** In `8e5e5611` the other batchers sent each unused shard a report every 2 s, and called a shard out of reach before a sidecar did. The sidecar then kept all its writes.
But an independent test found a worse bug, `dead-shard-pins-a-cut-sidecar`. One dead shard put every batcher out of reach, so a client never left a sidecar that was cut from all the replicas. We undid the change.

Letting only the clients that need the shard leave would not do, since with one large volume that is every client.

**Fix.** It has three parts.

1. The batchers behind the sidecars probe again, from format 5 on. Before that a sidecar may be of the last release, and would be pinned.
2. A distance counts the parts that are lost, and keeps the distance of the furthest other (`peers/distance.rs`). It is still sent as one duration. A client compares the counts first, and searches afresh when a second fault comes.
   A small cluster had the same flaw: there too, one dead shard hid every other difference between batchers.
3. A batcher that is distant, or has lost a shard, probes its unused shards too, one in each 25 ms. Without that the counts tie: the sidecar has lost the shard that it uses, and the other batcher the one that the sidecar never tried.

**Tests.** The fault cases of this name and of [dead-shard-pins-a-cut-sidecar](dead-shard-pins-a-cut-sidecar.md), the last three scripts of `large_clusters.rs`, and `it_leaves_a_sidecar_at_once_that_has_lost_one_shard_more_than_the_other_batchers`.

**Cost.** A batcher that probes has a link to one replica of each shard, and sends it a report every 2 s. While a shard that it does not use is down, a sidecar with a bad link is left only once it has found that outage too.
That takes about a second more for a cut from the log, and 4 s or more for a slow link. A Rust client of 0.2.0 moves only to half the distance, so it may stay with a sidecar that has lost some shards but not all.
