# stalled-log-is-named

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It demands that `gridlog health` says `log_stalled` when no slot is chosen, and that [its remedy](../remedies-of-health.md) works.

**It used to retry one outcome.** In about one run of 40 with hung disks, a proxy leader was silent just after they hung, and the leader [took a new ballot](../cases-that-checked-nothing.md) whose promises waited for the same disks.
`health` then named `no_leader` and `disk_stalled`, and never `log_stalled`, since that needed a node that leads. So one fault had two names, by chance, and an alert on `log_stalled` could miss a log that stood still.

**Fix.** `log_stalled` now asks only the replicas, whether or not a node leads. The case retries nothing, and its variant `CAUSE=election` kills the leader once the disks hang, which gives that state every time.
`a_log_that_stands_still_is_stalled_during_an_election_too` has the rule.

We did not keep the leader from taking the ballot. It cannot tell a silent proxy from hung disks within 100 ms, and no write succeeds either way.
