# A failure to start a thread hid a write's answer

**How it showed.** An independent test ran Python at its limit on threads. A `create` that had run raised `RuntimeError`, and so did a `lease` that
had been granted.

**Cause.** The client started a thread after the write, to close a replaced session or to renew the lease.

**Fix.** A session that gets no thread is left to expire. A lease starts its thread before it is asked for. The same failure inside an attempt counts
as an attempt that got no answer, and is retried.

**Test.** `test_a_thread_that_cannot_be_started_hides_no_answer`.

**Cost.** A lease that is refused has started a thread for nothing.
