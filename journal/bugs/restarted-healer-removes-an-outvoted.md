# restarted-healer-removes-an-outvoted

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** An outvoted replica was down, and the leader nodes restarted. The healer rebuilt it from the wrong majority and removed it, and `health` said that all was well.

**Cause.** Only the leader nodes' memory said that it had diverged. Even with that, the rule for a rebuild asked only the replicas that answered.

**Fix.** [A flag in the membership](../replica-flags.md) records the divergence. Rebuilds and removals ask one function, which reads it. `health` shows it while the replica is down.

**Test.** `the_healer_keeps_an_outvoted_replica_that_it_has_never_heard`, and the fault case of this name.

**Cost.** The shard is not healed until an operator has decided.
