# slow-replicas-cannot-be-replaced

**How it showed.** When the replicas' syncs took 450 ms, every `member replace` of a replica failed with "lag too far; retry".

**Cause.** The replicas that stay had a fixed 400 ms to save the last slot before the change. A retry had a new last slot, and the same wait.

**Fix.** The leader measures how long they take, with the log running, and then pauses for twice that. See [acceptor-never-takes-its-seat](acceptor-never-takes-its-seat.md). The condition itself stays, since a deposed leader
may still trim the log on the strength of the replica that leaves.

**Test.** The scripts `a_replica_can_be_removed_though_the_others_save_slowly` and `a_change_fails_soon_if_a_replica_that_it_waits_for_dies`. The fault suite's case of this name, which now also runs with syncs of 2.5 s.

**Cost.** If the replicas report but never save, the change is refused after 30 s, where it was after 0.4 s. The log runs meanwhile, but no other change can begin. Two scripts in `membership.rs` wait that long for the same refusal.
