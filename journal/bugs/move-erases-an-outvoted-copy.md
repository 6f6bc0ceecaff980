# move-erases-an-outvoted-copy

**Found by** an independent test of the operator's tools.

**How it showed.** A right replica had been outvoted, and an operator moved a volume off its shard. The new shard copied the wrong majority. The
outvoted replica followed the log and dropped its own copy, so the manual's remedy no longer worked.

**Cause.** The leader knew only of undecided disputes, and no check of a move looked at those either.

**Fix.** An outvoted replica reports a dispute with itself, which a leader of release 0.2 also understands. The leader neither begins nor finishes a
move off a shard in which a replica's last report named a dispute. Two gaps remain. A leader node that starts while the outvoted replica is down does
not know of it. And the planner's transfers of ranges are transactions, which the leader does not vet.

**Test.** `a_move_off_a_shard_with_an_outvoted_replica_is_neither_begun_nor_finished`.

**Cost.** A full shard cannot be relieved by a move until the divergence has been settled.
