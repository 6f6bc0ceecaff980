# A gateway said "nothing was done" of a write that had run

**How it showed.** An independent review of `reformatted-cluster-keeps-its-clients` sent a new gateway a `Mkdir` that had no identity, and that named another
log in `gridlog-log`. The answer was `other_cluster`, but the directory was made. The Go and Python clients give every write an identity, and were not affected.

**Cause.** A gateway learns its log from its first result, so it checked its first calls only after they had run.

**Fix.** Until the gateway knows its log, such a write first reads its own path, and runs only if that shows the log to be the one named. The guide no longer
restricts the header to callers whose writes have identities.

**Test.** `a_write_that_names_another_log_does_not_run_though_it_is_the_gateways_first`.

**Cost.** One more read for such a write, until a gateway's first result.
