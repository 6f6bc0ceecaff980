# standby-flags-a-mended-replica

**Found by** an independent test of [the flags of replicas](../replica-flags.md), which had caused it.

**How it showed.** A standby was cut off while an outvoted replica was mended. That replica later died, and the standby took over and flagged it again.

**Cause.** Only the replica's own report cleared a leader node's memory of a divergence.

**Fix.** A leader node remembers a divergence only until it sees the flag in the log.

**Test.** `a_standby_that_missed_the_end_of_a_divergence_does_not_log_it_again`.

**Cost.** None.
