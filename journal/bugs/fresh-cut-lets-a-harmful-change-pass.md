# fresh-cut-lets-a-harmful-change-pass

**How it showed.** Two unbatchers of three were cut from the other servers, and `member remove` of the third was run at once. It exited 0, and no request was answered afterwards.
`member move` did the same to the last proxy leader that could work, and to an acceptor when another had just lost its links or its disk had just hung. Nothing was lost.

**Cause.** The [check of a change](change-counts-on-a-silent-node.md) took the lack of bad news for good news. A link counts as cut after 5 s of silence, and a disk as hung after 3 s.
A link that had never been used, such as most of a spare acceptor's, never counted as cut.

**Fix.** The command demands evidence that is newer than its request (`untested` in `client/src/admin/health/outage.rs`). Each node's status says when it last heard from each server, and when it last
finished a sync. The command goes ahead as soon as the links and disks that have worked since it began are enough for the next membership. Until then it has the nodes greet each other over the remaining
links, with the new order `Greet`. A link that is greeted either carries the message or comes to count as cut, and the existing check then judges the change. So a slow link delays a change, and refuses
none that `gridlog health` would call sound. An acceptor may be given no votes, so the wait for its sync ends after 6 s, when a hung disk would have shown. No clocks of different machines are compared.

Two more gaps of the same check are closed. It counted links to the very node that the change stops. And it let a move between shards finish onto replicas that were cut off from the clients.

The leader, the votes and the elections are unchanged. A fault that begins after the test is like one that comes just after the change, which no check can foresee.

**Tests.** The case of this name, whose four variants all failed before. Its controls demand that a change beside a harmless fault is made. In `client/tests/health.rs`:
`a_change_waits_until_each_link_that_it_counts_on_has_worked_since_or_counts_as_cut` and the four tests that follow it.

**Cost.** Without `--force`, such a command asks the nodes at least once more, 100 ms later. It waits for up to 7 s if something that it counts on has just failed, and 3 s more before it refuses.
Service does not pause meanwhile. The wire protocol has one more order, and two more fields in a status.
