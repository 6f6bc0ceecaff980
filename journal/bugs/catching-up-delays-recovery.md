# catching-up-delays-recovery (open)

**How it showed.** In the simulator, [at 80% of a cluster's capacity](../lasting-faults.md#what-remains), service was not normal 2 s after a replica had returned.
We then kept a replica down for 8 s, in 45 seeds in which the replicas are the narrowest resource.

| Time since the replica was started again | Seeds in which requests fail, or the p99 is over twice the usual | Those in which requests fail |
| --- | --: | --: |
| 2 s | 25 | 11 |
| 20 s | 5 | 0 |

So the overload ends by itself, and the excess is refused with a definite error meanwhile.

**Cause.** A replica cannot answer a linearizable read until it has applied every write that it missed. It gains on the log only with the time that new writes leave it, so that takes
longer the longer it was away. Until then its peers have all the reads. With two replicas at 80% of their capacity, that is more than one can carry.

**What was considered.** Nothing was changed. The work has to be done, so no rule of flow control can keep the 2 s for every absence and every load. Refusing writes would shorten the catching up,
but would itself be abnormal service. A replica [already copies a peer's checkpoint](../always-catching-up.md) where that is quicker. A shard whose other replicas can carry its load is not overloaded.

We looked again at twelve seeds. All seven whose replicas were narrowest missed the promise, and one other. In the one that we followed, the replica was given no reads, and was still replaying
4.5 s after its return, while its two peers were nearly full. A replica that returns must either run the writes that it missed or load a state that includes them. Neither has a bound, and any read that it answered sooner could be stale.
A peer could write a checkpoint for it on demand, which would help small shards. That would take time from the peers while they are overloaded, and was not built.

A third look, at the test's own 20 seeds, found 12 misses: all ten whose replicas are narrowest, and both whose links are. We traced three. In seeds 1 and 4 the replica had its missing slots at once, and applied
about 550 a second while the log grew by 300 to 350. An absence of 8 s then takes 10 s or more, and 2 s would need a replica that writes about three times as fast. In seed 9 it took 3.7 s.
A checkpoint on demand might pass this test, but only because the simulator charges nothing for writing or loading one.

**Test.** `service_is_normal_2_s_after_a_replica_is_back_from_a_long_absence` is expected to fail.

**Where the peers can carry the load,** catching up does them no harm that we could find. [That is now judged apart](../returning-under-load.md#harm-to-the-others).
