# outvoted-replica-is-trimmed-past

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** A right replica was outvoted, and was down for 10 s while its peers made checkpoints. After the manual's steps for a wrong majority, no replica served: the log had been trimmed past it.

**Cause.** A diverged replica reports that it has saved nothing, so that it counts as no copy. Trimming took that for a replica that the log can no longer help, and did not wait for it.

**Fix.** An outvoted replica says how far its files reach, in the field that a disputed one already used. The log is not trimmed past that for as long as the replica
[counts as diverged](../replica-flags.md). A leader that has not heard from it trims nothing.

**Test.** `the_log_is_not_trimmed_past_an_outvoted_replica_even_when_it_is_full`, `the_log_is_trimmed_behind_an_outvoted_replica_that_follows_it`, and the fault case of this name.

**Cost.** A diverged replica that stays down fills the log, and then stops all writes, until an operator starts or removes it. `health` is critical all that time.
