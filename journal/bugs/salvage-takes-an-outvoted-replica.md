# salvage-takes-an-outvoted-replica

**Found by** an independent test of the operator's tools.

**How it showed.** A replica had been outvoted, and then its two peers and the acceptors were lost. The operator named the dead peers in `--without`. The salvage copied the wrong state without a word.

**Cause.** The fix of [dispute-blocks-a-salvage](dispute-blocks-a-salvage.md) gave `--without` a second meaning, to save a flag. But a dead replica must be named there too.

**Fix.** `--trust NAME` says that a diverged replica is right. Without it the salvage names the divergence, and fails.

**Test.** `a_replica_that_was_outvoted_is_copied_only_if_the_operator_trusts_it`.

**Cost.** One flag.
