# may-stop-misses-a-diverged-replica

**Found by** an independent test of the operator's commands.

**How it showed.** `health --may-stop` called it safe to stop an outvoted replica. Once that was stopped, nothing was trimmed, and `verify` succeeded.

**Cause.** Neither knew of [the flag](../replica-flags.md) that trimming obeys.

**Fix.** The verdict is a warning if a diverged replica would be down. `verify` counts a flagged replica that does not answer as diverged.

**Test.** `a_diverged_replica_holds_up_trimming_once_it_is_stopped_and_still_counts_as_differing`.
