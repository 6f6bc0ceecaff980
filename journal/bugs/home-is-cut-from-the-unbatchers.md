# home-is-cut-from-the-unbatchers

**Found by** an independent test of the write and read paths.

**How it showed.** With home replicas, one host of replicas was cut from the unbatchers. Four clients got 26 reads answered in 25 s.

**Cause.** A batcher disregards an unbatcher that no replica of the shard reaches. It heard only from the home, so the home's own cut looked like that.

**Fix.** A home that cannot reach an unbatcher in use is doubted, so its peers are asked. Each report now settles the distances of all the shard's replicas, since the peers' come after the home's.
The doubt lasts as long as the cut, even if no peer does better, because a peer's link may be mended first. The same clients then got 8,054 reads, the slowest in 0.02 s.

**Tests.** `reads_go_round_homes_that_are_cut_from_any_one_role` cuts the homes of two shards from each other role, one way and both.
`an_unbatcher_that_no_replica_reaches_moves_no_reads_until_one_does` has the other case. `gridlog-sim --lasting --large` runs every lasting fault with home replicas and gathered watermarks.

**Cost.** While a client is attached to a dead unbatcher, its batcher reports to every replica of the shards in use.
