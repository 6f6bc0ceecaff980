# restart-during-a-change-waits (open)

**How it shows.** An independent review of [the rules for restarts](moved-folder-resumes-on-its-old-machine.md) found it. One acceptor of three is down, and the process of a second is restarted between the proposal of a change of
membership or settings and its hearing of the outcome. The cluster then waits for the first, or for `gridlog vouch`, as it did at 6d81b22. No data is lost.

**Cause.** The change lists the name of the process that has ended, so the new one gives up its vote when it enters the epoch. Its machine's word ends there too.

**Why the obvious fix is unsafe.** The word could last into the next epoch if its partners still have their seats. That alone is unsafe: a copy may have been admitted, and have taken other partners, under a name that the next epoch ignores.
So partners would also have to stay fixed while a change is undecided.

**An attempt that was not kept.** Partners held for one more epoch if all kept their seats and `2Q - 2` of them were in the acceptor's column. A process remembered its predecessors' names, and kept its word
if the change listed one. That served on three rows, and the model found no broken promise in eleven cases. But it still waited on 2 × 2, with five rows, and during two syncs. For `Q` of 3 or more its safety rested on an argument
and a fuzzer alone. A wait in a window of about one round trip did not seem worth that risk to acknowledged writes.

**A second attempt, in the model only.** The change itself carried partners for the next epoch. A process whose machine vouched for it as the successor of the listed name entered that epoch with a word that needed
those partners. It was checked on 3 × 1, with one election before the change was learned and two after it, in turn.

| Which other words needed the change's partners | Result |
| --- | --- |
| An operator's, for a folder that had moved | A read missed an acknowledged write. A moved copy is admitted while the change is undecided, which makes its machine its home, and loses its vote to the change. An operator vouches for it, and it serves with one peer. The old machine serves with the other |
| Any that an operator gives in the new epoch to a process that did not enter it as a voter | That case passed, in 28,906,506 states, and so did two others. But a read missed a write if the copy restarted and was vouched for *before* it learned of the change |

The cause of both is that the new epoch ignores names that were given after the proposal, so the partners cannot show that such a copy exists. What is left is to make *every* word need the partners, `trust_disks` included, until the acceptor
has been admitted in the new epoch. That was not built. After a power cut during a change, a plain `gridlog vouch` would then not work without them, so it trades one wait for another. It changes the log's format. And the cluster would still wait if the first acceptor
went down after the proposal, or if the second was killed while its disk recorded the change.

So this is not shown to be impossible. Each rule that was tried either lost a write in the model, or still waited.

**Test.** The script `with_one_acceptor_down_a_second_can_restart_while_a_change_is_undecided`, which is expected to fail.

## Narrowed, with no new rule of voting

A review measured the window at 80 ms, of which 65 passed before the new epoch had partners. Four steps leave little more than a crash within one election.

1. A change [waits](change-ends-a-restarted-acceptors-word.md) while the next election would need a word that ends with the epoch.
2. The first enrolment of an epoch lists the voters that reported to its election. It used to be empty. The list is only a guess, and the model lets a voter take any. Later terms do not do this,
   since an acceptor that had merely missed the probe would then cost the others two syncs at each failover.
3. On SIGTERM a voter stays until no change is undecided, its partners are synced, and each voter of the leader's last list has answered it. That also closes `two-stop-one-returns` for a stop that follows a peer's death within 0.4 s.
   It leaves at once if it has no leader, and at the usual limit of 2 s in any case. Waiting 0.4 s at every stop would have done too, but a round trip costs a sound grid nothing.
4. The healer mends the grid before it rebuilds a replica, since only a change that keeps the dead seat has the window. An urgent rebuild thus waits for that change.

The scripts in `crates/log/protocol/tests/scripts/stopping.rs` fail without steps 2 and 3. A planned stop can still end between a change's probe and its proposal.
