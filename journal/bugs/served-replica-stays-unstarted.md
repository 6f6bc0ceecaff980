# served-replica-stays-unstarted

**Found by** an independent test of [the flags of replicas](../replica-flags.md), which caused it.

**How it showed.** With healing off, a replica is added and serves. Its machine stays dead after a power cut, and the operator turns healing on. The replica gets no successor.

**Cause.** Only the healer makes a change just to end the flag `Unstarted`. Leader nodes that have restarted have never heard the replica, and keep the flag.

**Fix.** The leader ends the flag one absence after the replica's first report, whether or not healing is on. With healing off, that is 10 s.

**Tests.** `the_start_of_a_new_replica_is_logged_once_though_healing_is_off`, and the fault case of this name.

**Cost.** One change of membership after a replica is added, unless another follows within that time.
