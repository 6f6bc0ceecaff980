# dead-sidecars-swamp-the-batchers

**Found by** an independent test of wide clusters.

**How it showed.** The sidecars of two hosts died, and the 90th percentile of a third host's writes went from 6 ms to between 50 and 196. [Such a migration once collapsed 66 machines](../staying-with-a-sidecar.md).

**Cause.** Nothing limits the packets that those clients send to the batchers that stand in. With the batcher on a machine of its own, the third host was not slowed.

**Open.** No fix has been tried. The next step is to pace the clients of a batcher that stands in.

**Test.** The fault case of this name is expected to fail.
