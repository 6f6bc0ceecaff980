# move-erases-an-outvoted-copy

**Found by** an independent test of the operator's tools.

**How it showed.** A right replica had been outvoted, and an operator moved a volume off its shard. The new shard copied the wrong majority. The
outvoted replica followed the log and dropped its own copy, so the manual's remedy no longer worked.

**Cause.** The leader knew only of undecided disputes, and no check of a move looked at those either.

**Fix.** An outvoted replica reports a dispute with itself, which a leader of release 0.2 also understands. The leader neither begins nor finishes a
move off a shard in which a replica's last report named a dispute. The planner's transfers of ranges are not vetted by the leader,
so the planner leaves such a shard alone itself, and a split by hand is refused. That left a gap: if the outvoted replica was down, the planner did not know of it, and nor did a
leader node that had started since. Both now also read [a flag in the membership](../replica-flags.md).

**Test.** `a_move_off_a_shard_with_an_outvoted_replica_is_neither_begun_nor_finished`,
`a_shard_with_a_diverged_replica_takes_part_in_no_move` and `a_shard_whose_diverged_replica_is_down_takes_part_in_no_move`.

**Cost.** A full shard cannot be relieved by a move until the divergence has been settled.
