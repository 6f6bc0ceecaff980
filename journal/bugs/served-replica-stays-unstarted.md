# served-replica-stays-unstarted

**Open.** An independent test of [the flags of replicas](../replica-flags.md) found it, and they caused it. Its fault case has the same name.

**How it shows.** With healing off, a replica is added and serves. Its machine stays dead after a power cut, and the operator turns healing on. The replica gets no successor.

**Cause.** Only the healer makes a change just to end the flag `Unstarted`. Leader nodes that have restarted have never heard the replica, and keep the flag.

**A fix to try.** End the flag whether or not healing is on. That adds a change of membership after each new replica, in every cluster.
