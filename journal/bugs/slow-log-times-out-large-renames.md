# A slow log kept a large rename from committing

**How it showed.** An independent review slowed the acceptors' syncs, and renamed directories of 500 files between two volumes.
With syncs of 700 ms, three of four ended as `unknown` after 15 s. With 2.5 s, all four were still being aborted after 70 s.
At `6d81b22` such a rename took fewer trips, but clients could not even make a directory with syncs of 700 ms.

**Cause.** Replicas submitted an abort for any transaction that was a second old. A paced rename has three votes in turn: the first ones, the target's reservation, and
[the payload](burst-of-votes-overruns-the-memory-limit.md). So two trips through the log had to fit in that second, and one for a paced range transfer.

**Fix.** The timeout is a second, or as long as the log needs for the turns so far if that is longer: four syncs for each turn, and twenty at most.
A replica takes the length of a sync from the proxy leaders' answers to its pings. Those follow the acceptors' disks, so the timeout is a second again as soon as they are quick.

The planner and `gridlog split` gave up on a write after 10 s, which is less than the three trips of a transfer. They now wait for 40 s. Scaling that by how long their reads took was tried, but reads are often quick on a slow log.

Starting the second afresh in each turn would not do. On a quick log a transaction could then hold its locks for nine seconds. On a slow one the abort of one turn would be logged in the next.

Two memory bounds had relied on the second, and one more fault would have aborted the same transactions.

- Small transactions draw on [an allowance](small-requests-overrun-the-memory-limit.md), which was renewed each second. It now also lasts twelve times as long as the transaction whose end renews it.
- Growth was admitted at a rate in log time, but a replica needs a trip to stop it. A vote now states when it was cast, and a trip of over 250 ms admits only what 250 ms would.
- On a slow log the peer replica repeats every vote. A repeated claim was counted again, and aborted its transaction if it was held back. The last 1,024 that were admitted are now remembered.

**Why that is safe.**

- *Agreement.* The timeout decides only when a replica submits an abort. The verdict is still whichever of the last vote and an abort is logged first, so replicas may judge the log's speed differently.
- *Old backups.* Applying a record does not involve the timeout. The allowance and the pace do not exist under the rules of format 2.
- *Promise D11.* A transaction that needs a dead shard never leaves its first turn, so it has exactly its second while syncs take up to 250 ms. In any turn it has that up to 50 ms.
  A lagging or dead replica lengthens nothing, since only proxy leaders and acceptors are asked. On a slower log, the trips of a transaction and of its abort always took longer than a second.
- *Memory.* A transaction lasts at most 20 syncs, and 3 trips more until its abort is logged. That is less than two periods of the allowance, so no more than three allowances are in use, as before.
  The pool does not depend on time.

**Tests.** `a_large_rename_or_transfer_commits_however_slow_the_log_is`, `a_wide_transaction_with_the_most_turns_commits_on_a_slow_log`,
`a_transaction_that_needs_a_dead_shard_times_out_after_a_second_or_four_syncs`, `small_transactions_are_bounded_on_a_slow_log_though_their_timeouts_are_long`,
`a_slow_log_admits_no_more_growth_in_one_trip_than_a_quick_one`, `a_repeat_of_a_claim_that_was_admitted_aborts_nothing`, the planted bugs `allowance-ignores-a-slow-log` and
`growth-ignores-a-slow-log`, and the case of this name. There the renames now take 5.6 s with syncs of 700 ms, and about 20 s with 2.5 s.

**Cost.** With syncs of over 250 ms, a transaction that needs a dead shard holds its locks for four syncs. A sync counts from when a vote reaches the acceptor, so on a busy disk it includes the one before.
An independent review timed a write that waited for such a lock: 1.1 s on quick disks, 2.9 s before and after the fix with syncs of 240 ms, and 4.4 s where it had been 3.2 s with syncs of 400 ms.
On any log, a step of the planner whose shard dies is given up after 40 s, and not 10. While trips take over 250 ms, large renames and transfers add 10 to 40 MiB
in each trip. While transactions take over 83 ms, more of the small ones need a record after their answer. The notice of a vote's growth has three more fields.
