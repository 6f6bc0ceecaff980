# cut-off-shard-is-only-a-warning

**How it showed.** A shard's replicas were cut off from the other servers, and answered nothing. `gridlog health` exited 1, with "Serving, but needs attention".

**The cause.** A replica that hears nothing knows of no later slot, so it calls itself serving, and `health` took its word.

**The fix.** A replica reports for how long its next slot has been overdue. It counts as serving only if that is under 3 s or the leader has nothing later, if its link with some batcher works,
and if some unbatcher hears it. The same figure shows a log that has stopped under a leader that still leads, for whatever reason. That is the new critical trouble `log_stalled`.

**The tests.** `replicas_that_are_cut_from_any_roles_that_they_need_are_an_outage_until_that_heals` in `cli/tests/faults/health.rs` makes each of the three cuts alone.
`client/tests/health.rs` has the rules, and the case of this name failed before.

**The cost.** One more field in a replica's status, in wire version 6.
