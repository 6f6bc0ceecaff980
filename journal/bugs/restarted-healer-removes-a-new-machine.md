# restarted-healer-removes-a-new-machine

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** The leader nodes restarted while `member replace --host` waited for its new machine. The healer used up a spare and removed the new replica, and the command failed.

**Cause.** Only the roll call's memory said that the replica had yet to be started. A restart, or a change of the healer's delays, cleared it.

**Fix.** [A flag in the membership](../replica-flags.md) now records it too.

**Test.** `a_new_replica_counts_as_unstarted_through_restarts_of_the_leaders`, and the fault case of this name.

**Cost.** With healing on, one more change of membership follows the start of a new replica, unless another comes first. Before format 5 only the memory holds it.
