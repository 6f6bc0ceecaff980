# `kv` and `du` left their sessions open

**How it showed.** Independent tests of the commands ran each 50 times, and found 50 sessions (also `du-leaves-its-session`).

**Cause.** Each command had to remember to close its client.

**Fix.** The commands of files, streams and keys get their client from `with_client`, which closes it. Their errors all end with a name such as
`[unknown]`, which those of streams lacked (`stream-errors-have-no-names`).

**Test.** The fault cases `kv-command-leaves-its-session` and `stream-errors-have-no-names`.

**Cost.** One more trip through the log.

**The test was wrong at first.** It failed one run of the gate with 8 sessions open, and then 3 runs of 20 beside five compilers. On a slow machine a client resends its request for a session, and
the session that it does not use lasts 15 s, as docs/client.md says. The case counted those. It now sets the TTL to a day, and waits until no session at all is open. It passed 40 runs of 40 with
20 at once on four cores, and 0.2.0 still leaves 50.
