# Rehearsing three zones between machines

## The questions

These were written before any machine was borrowed. One machine cannot answer them: its nodes share one disk, one kernel and 32 cores, a lost zone frees cores for the other two,
and six replicas of 160 million files leave it no room for a load.

1. **Does one sixth of the main job hold between machines, with each shard at its full size and load?** That is 2 shards of 3 replicas, 320 million files in one volume, 5,000 connections
   through 6 sidecars, TLS, and 650,000 operations a second. How many cores does each role take, and how far is the p99 from the floor?
2. **What does a lost zone cost at that load, and do its replicas catch up when it returns?**
3. **Do relays and home replicas work between small machines,** with delay and loss, and when the leader and 2% of the machines die? They start above 64 replicas, so about 130 machines of one core are the fewest that show it.

The answers decide what must be mended before the runs at full size, and whether their scripts work.
