# Judging histories

**The problem.** Renames, lists, leases and quotas tie keys together, so a history cannot be split
by key, as linearizability checkers like. And clients cannot see log time or, after a timeout, what
a write did.

**What we do.** Porcupine (the `porcupine-rs` port) searches over the reference model. Four callers
share a *group* of three volumes for 400 operations, or until two writes end unknown, and then move
to a new group. Groups share nothing, so each is judged alone. A list of `/` is cut down to the
group's volumes. All attempts under one explicit identity are joined into one command, and two
different answers to it are a violation by themselves.

The model's clock stands still, and a lease may end at any step that returned at least its term
after the request for it was sent. A write with no answer may have been given any identifier or token
that shows up later unclaimed.

**Cost,** on a busy machine, for 30 made-up groups of 400 operations with three unknown writes: 3 to
89 ms to accept one, and 0.1 to 3.6 s to reject it after a late answer was altered, because a
rejection tries every order. A search that runs out of time is a failure.

**What it does not check.** `mtime_ms`, `remaining_ms`, `more` in a list of `/`, that a lease ends
at all, and imports. The test of the model against the state machine, with log time under its
control, covers all but the last.

**The model** was written from `docs/namespace.md` without reading the state machine. The two agreed
on 390,000 random operations at the first try. To see that the test can fail, we ended the model's
leases one millisecond early, and it did.
