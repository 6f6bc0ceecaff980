# `settle` missed a write that had just been cancelled

**How it showed.** An independent test of the fixes to the clients called `task.cancel()` and then `settle`, which returned at once. The write ran
after the read that followed. So did a cancelled `lease`.

**Cause.** A session was noted as unsettled only when its task heard of the cancellation. A lease is asked for on a thread, which no cancellation
reaches.

**Fix.** Python's `settle` first waits for every write and `lease` that had begun.

**Test.** `test_settling_covers_a_cancellation_that_has_yet_to_be_delivered`.

**Cost.** `settle` waits for writes that are not in doubt too. The thread of a cancelled `lease` still retries until its timeout.
