# collector-turns-the-trash-off

**Found by** an independent test of the namespace.

**How it showed.** An administrator turned on the trash of a split volume while its collector forgot a page. Both succeeded. Later deletes in that page's partition were permanent, in 67 to 83 of 300 rounds.

**Cause.** Each holder has a flag that says whether its volume keeps a trash, and took the home's word in every transaction. `collect_forget` holds no lock. So the home could vote on it before a
`trash_set` committed, and that stale vote then cleared the flag. A `quota_get` with several participants could do the same.

**Fix.** From format 5 on, only a transaction that holds a lock in the volume changes a flag.

Release 0.2 may have left flags wrong, by this race or by an [uneven restore](uneven-restore-skips-the-trash.md). So before its first write in format 5, each partition sets the flag of every volume whose home is
elsewhere. A flag that is set in vain is harmless: the next delete goes to the home, whose vote clears it. One byte in the checkpoint says that the repair has been made.

| Other repair | Why not |
| --- | --- |
| `upgrade finish` repeats every `trash_set` | Deletes between the two are still lost, and the command may be interrupted |
| The planner has each home tell its holders | The same gap, and the home needs a mark of its own |
| Repair only where the volume collects | An uneven restore turns collection off, and leaves the flag wrong |

**Tests.** `a_transaction_without_a_lock_does_not_turn_a_holders_trash_off`, and the first two tests in `one_tree/format_4.rs`. No random test had overlapped these requests.
`the_invariants_hold_while_trashes_collectors_transactions_and_splits_overlap` now does. The invariant now allows a flag that is set in vain, away from the home.

**Cost.** After the upgrade, the first delete or replacement in each holder of a split volume is a transaction with the home. Until then a `txn` there takes the general path.
