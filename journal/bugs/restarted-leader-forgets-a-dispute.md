# restarted-leader-forgets-a-dispute

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** An outvoted replica was stopped, and the leader node restarted. `volume move` then took the wrong majority's copy to another shard.

**Cause.** Only the leader nodes' memory said that the replica had diverged. One that had sent no report counted as agreeing.

**Fix.** [A flag in the membership](../replica-flags.md) records the divergence.

**Test.** `nothing_is_moved_off_the_shard_of_an_outvoted_replica_until_it_is_removed`, and the fault case of this name.

**Cost.** Two changes of membership for each divergence.
