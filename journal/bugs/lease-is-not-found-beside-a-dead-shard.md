# lease-is-not-found-beside-a-dead-shard

**Found by** an independent test of wide clusters.

**How it showed.** While an unrelated shard was down, the lease of a renamed file in a volume of 448 partitions could not be renewed. Every attempt gave `unavailable` after 10 s. With 100 partitions it took 4.3 s.

**Cause.** `postpone_search` asks each holder alone, one after another.

**Open.** No fix has been tried. The next step is to ask all the holders on one shard together, and the shards side by side.

**Test.** The fault case of this name is expected to fail.
