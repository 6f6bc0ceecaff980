# rebalance-plans-for-minutes

**Found by** an independent test of wide clusters.

**How it showed.** On 50 shards with 20,000 small volumes, `shard rebalance` computed in silence for 142 s. On 10 shards it took 1 s.

**Cause.** For each move, `Planner::best_move` tries every heavy partition on every shard, and `can_move` builds a `Usage` for each pair with a gain. That is cubic in the shards, and is done twice.

**Open.** No fix has been tried. The next step is to try only the fullest shards against the emptiest, and call `can_move` only for the best.

**Test.** The fault case of this name is expected to fail.
