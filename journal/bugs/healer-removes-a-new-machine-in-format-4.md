# healer-removes-a-new-machine-in-format-4

**Found by** an independent test of [the flags of replicas](../replica-flags.md), which had caused it.

**How it showed.** Before `upgrade finish`, the healer removed a new replica that had yet to be started.

**Cause.** The flag had taken the place of the roll call's memory, but format 4 has no flags.

**Fix.** The healer asks both.

**Test.** `replicas_that_an_operator_has_yet_to_start_get_no_successor`, which sets no flag.

**Cost.** None.
