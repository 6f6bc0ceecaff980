# drain-trusts-a-deposed-leader

**How it showed.** Shard 1 was empty when the leader's host was cut off. The others then moved a volume to it. On the cut-off host, `gridlog shard drain 1 --keep` exited 0, though that shard had the volume's only copies.
This was after [the fix for `settings set`](order-trusts-a-deposed-leader.md), and an independent attack on that fix found it.

**Cause.** That fix asked the acceptors to confirm the leader only when an edit changed nothing. A drain of a shard that looks empty makes no edit at all. By reading, `shard finish`, `shard rebalance`, `shard list`,
`volume list` and `settings` answered from the same unconfirmed membership, and so did refusals such as "no node is named".

**Fix.** `Operator::survey`, from which every such command gets its membership, returns only once a write quorum of voters confirms the leader.

The leader must also have no undecided change of its own. It may be cut off together with a column that the change drops, just as the change is chosen. That column then confirms it for ever, while the new grid serves without both.
This was found by reading.

**Tests.** The fault case of this name, and `a_leader_is_confirmed_only_by_a_write_quorum_and_while_it_has_proposed_no_change`.

**Cost.** Those commands, the ones that only list included, now fail after 10 s while the leader lacks a write quorum or the operator cannot reach one. `status` and `health` still answer. A leader's status has one more field.
