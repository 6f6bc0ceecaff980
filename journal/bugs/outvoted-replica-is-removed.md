# outvoted-replica-is-removed

**Found by** an independent test that began from reading the code.

**How it showed.** One replica of two was away, and the other was altered. The healer copied the wrong one to a spare. When the right one returned,
the two outvoted it, and the healer removed it. `health` then said that all was well.

**Cause.** The leader knew only of disputes that were undecided. And a successor counted as a witness, though it was a copy of one side.

**Fix.** The healer removes nothing from a shard in which a replica's last word was that it has diverged. It removes a replica that has returned only
once that serves and saves, or has failed to for as long as a rebuild waits. A successor's hash does not count towards a majority while the old
replica is a member, so in this case all three stop until an operator decides.

**Test.** `a_replica_that_returns_and_is_outvoted_is_not_removed` and `a_successor_does_not_outvote_the_replica_that_it_replaces`.

**Cost.** A right replica that is still absent when its successor has saved the shard is removed without having been compared. Its folder is kept.
