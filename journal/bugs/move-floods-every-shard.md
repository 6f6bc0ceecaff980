# move-floods-every-shard

**Found by** an independent test of wide clusters.

**How it showed.** On 50 shards, moving a volume that wrote 6 MB a second filled the proxy leader's gigabit link. A tenant on a third shard waited 1.5 to 2.3 s for a write, against 0.04.

**Cause.** `Writes::push` broadcasts each write of a moving volume, so it goes to every replica.

**Open.** No fix has been tried. The next step is to address the write to the source and the destination, as a transaction is.

**Test.** The fault case of this name is expected to fail.
