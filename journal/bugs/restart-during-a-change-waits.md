# restart-during-a-change-waits (open)

**How it shows.** An independent review of [the rules for restarts](moved-folder-resumes-on-its-old-machine.md) found it. One acceptor of three is down, and the process of a second is restarted between the proposal of a change of
membership or settings and its hearing of the outcome. The cluster then waits for the first, or for `gridlog vouch`, as it did at 6d81b22. No data is lost.

**Cause.** The change lists the name of the process that has ended, so the new one gives up its vote when it enters the epoch. Its machine's word ends there too.

**The fix that is left to try.** The word could last into the next epoch if its partners still have their seats. That alone is unsafe: a copy may have been admitted, and have taken other partners, under a name that the next epoch ignores.
So partners would also have to stay fixed while a change is undecided.

**An attempt that was not kept.** Partners held for one more epoch if all kept their seats and `2Q - 2` of them were in the acceptor's column. A process remembered its predecessors' names, and kept its word
if the change listed one. That served on three rows, and the model found no broken promise in eleven cases. But it still waited on 2 × 2, with five rows, and during two syncs. For `Q` of 3 or more its safety rested on an argument
and a fuzzer alone. A wait in a window of about one round trip did not seem worth that risk to acknowledged writes. A change that carried the partners itself would be simpler, and has not been tried.

**Test.** The script `with_one_acceptor_down_a_second_can_restart_while_a_change_is_undecided`, which is expected to fail.
