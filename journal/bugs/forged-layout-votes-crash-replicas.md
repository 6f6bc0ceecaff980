# forged-layout-votes-crash-replicas

**How it showed.** An independent review gave a partition the votes of another tree, on a transfer, a merge and the rename of a split directory. Each made it panic.
In a cluster that would stop every replica of the shard, at every start. Only a server's key can log a vote.

**The cause.** Those three effects were applied as the votes described them, with no look at the partition itself. The checks of the other writes also let a vote
put an entry in another partition's range, or give a split directory the limits of an unsplit one, on which a later, genuine transfer could panic.

**The fix.** Before it changes anything, a participant checks that its share of the effect keeps its own store and layout in step
(`metadata/src/namespace/transaction/layout_preconditions.rs`). If not, it answers `invalid`. The checks read only the partition and the log, so all its replicas decide alike.
Votes with impossible limits or table sizes count as malformed, and a share of a quota can no longer be pushed past what a checkpoint takes.

One participant may refuse a forged effect that another applies, so a lying server can still lose files or leave a range without an owner. It could also just delete them.

**The tests.** `forged_votes_on_a_transfer_a_merge_or_a_split_directorys_rename_are_refused` is the first finding. `no_forged_vote_or_message_about_a_split_directory_stops_a_partition`
mixes true votes with garbled ones and with those of diverged copies of the tree. It goes on with honest commands, asks every query, and restores every partition from its checkpoint.
Both are in `metadata/tests/namespace/one_tree/forged.rs`. The second passed with 400 seeds, of 4,000 commands each.

**The cost.** A transfer's source scans the names of the range once more, and a new home partition checks each row that it adopts. Neither was measured. No format changes.
