# A checkpoint kept a bit that had changed in an open transaction

**How it showed.** By reading. [Audits](altered-memory-passes-verify.md) covered what has a digest. Open transactions, reservations, watches, limiters and a few counters had none.
A bit that changed in a queued command was executed, so a rename could move another file, and the next checkpoint saved the result. Only a second replica's state hash could have shown that.

**Fix.** `Checked<T>` and `CheckedMap<K, V>`, in the `machine` crate, keep a checksum of their contents' encoding. A change takes the old contents out of the sum and adds the new ones, so a mismatch outlasts
later changes. They are encoded as their contents are, so no stored byte and no state hash has changed.

| State | Checked when | Audited with |
| --- | --- | --- |
| A queued command, and its stage | It is unblocked, and when it ends | Its partition |
| The logged votes | The last one arrives, just before the tally | Its partition |
| A vote that is not yet logged | It is submitted again | Its partition |
| Unconfirmed messages and aborts, reservations, quota counts | Their map becomes empty | Their partition |
| The total that is reserved in a directory | It is read | |
| A partition's counters, its history of spread volumes and its disputed volumes | They change | Their partition |
| Watches, memory reports, footprints, and the limiters of bulk commands and of growth | A counter changes, or a map becomes empty | Each file of a checkpoint, its manifest, and `gridlog verify` |
| The format, and the positions at which it began and an account was last stopped | Before each run of slots | The manifest |

| Other way | Why not |
| --- | --- |
| Put this state in format 4's state hash | It protects no shard of one replica, and cannot say which of two is right. A transaction also begins and ends between two hashes |
| One checksum of the ledger, renewed after each run of slots | Each run would encode every queue that it touched, and a change during the run would be summed as if it were meant |
| One `Checked` around a queued command | Each vote would hash the command and all earlier votes again, on every participant. So the command, its stage and the shared votes are summed apart |
| Have the audit add up the reserved totals again | Forged votes can make a total stop at the greatest number, and sound state would then fail for ever |

**Tests.** The lock queue's `an_altered_transaction_fails_an_audit_and_is_reported_when_it_ends`, the snapshot's `an_altered_counter_is_not_written`, the lane's
`an_altered_watch_or_limiter_stops_a_checkpoints_files_and_its_manifest`, and metadata's `altered_reservations_counts_and_disputes_fail_an_audit`. Each fails if the checksum is made constant.
Footprints and the growth limiter have no test of their own. The simulator fails a seed on any false report.

**Cost.** A write that meets no transaction and no reservation does no more work. A participant hashes its command twice, or three times if it had to wait, and a lane hashes each vote twice. That was not measured.
