# A change was accepted on the strength of a node that was up but could not work

**How it showed.** An independent review varied [`last-running-batcher-is-removed`](last-running-batcher-is-removed.md). Two batchers of three were cut off from the proxy leaders,
and `member remove` of the third succeeded. By reading, the same held for an unbatcher, for a replica whose peers no batcher reached, and for
[moving an acceptor](member-move-stops-the-cluster.md) while the disk of another was hung or full.

**Cause.** The command and the leader both asked only whether the remaining nodes answered. `gridlog health` had a stricter idea of a node that is at work.

**Fix.** The command now uses the judgement of `health` (`client/src/admin/health/outage.rs`). Without `--force` it refuses a change after which a role, a shard or the acceptors would no longer be at work.
It refuses nothing on account of a part that has stopped already, so it holds up no repair. Where the leader will refuse too, the command leaves that to the leader, whose refusal `--force` does not overrule.

**Tests.** `a_batcher_is_not_removed_while_the_others_are_up_but_cut_off` in `cli/tests/faults/health.rs`, with real processes.
`a_change_may_not_count_on_a_node_that_is_up_but_cut_off` and `a_move_may_not_count_on_an_acceptor_whose_disk_is_hung_or_full` in `client/tests/health.rs`.

**Cost.** Such a change needs `--force`. A hung disk counts only after 3 s, and a cut link after 5 s at most.
