# A write kept a number that could not succeed

**How it showed.** An independent test of the Go and Python clients found three ways. A stale anchor on a dead shard failed every write to a range
that was wholly on a live one. A write that waited out an outage longer than its session ended as `session_expired`
(`outage-expires-an-unsent-write`). And a client that was given a certificate with a new name was denied every write
(`new-name-keeps-the-old-session`).

**Cause.** A write's number fixes its anchor and its session, and was chosen once. Advice that came with an error was dropped.

**Fix.** While no attempt is in doubt, a write takes a new number if the advice has changed or its session has grown old. A denied write is tried once
more in a new session, unless its own was under a second old.

**Test.** The fault cases of those three names, and "a session that is denied a write is replaced, unless it is new" in `clients/cases/calls.json`.

**Cost.** A client whose writes are rightly denied replaces its session up to once a second.
