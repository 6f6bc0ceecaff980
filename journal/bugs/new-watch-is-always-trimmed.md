# new-watch-is-always-trimmed

**Found by** an independent test of wide clusters.

**How it showed.** On 50 shards of 8 lanes, with reads of 20 ms, a new watch of a spread volume showed nothing for 7 to 10 s. Where a lane kept less history than that, every new watch ended as `trimmed`, and every `export` failed.

**Cause.** `Feed::round` learns of the lanes from `first_unheard`, one in each round trip.

**Open.** No fix has been tried. The next step is to ask a partition of every shard at once, and let a page name its replica's other lanes.

**Test.** The fault case of this name shows the failures, and `new-watch-asks-lanes-one-by-one` the wait. Both are expected to fail.
