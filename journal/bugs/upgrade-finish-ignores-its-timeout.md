# upgrade-finish-ignores-its-timeout

**Found by** reading the fix of [upgraded-delete-needs-a-dead-shard](upgraded-delete-needs-a-dead-shard.md). It has not been shown on real processes.

**Cause.** `upgrade finish` waited for `Machine::after_upgrade` with no limit. Each request of the file service's step has a timeout, but their number grows with the volumes. Another machine's step might never end.

**Fix.** The step gets the command's `--timeout`. After that the command warns, and says to give it again, as for any other failure of the step. A repeat starts the step from its beginning, so it may need a longer `--timeout`.

**Test.** `a_last_step_that_never_ends_is_given_up`.
