# `kv` and `du` left their sessions open

**How it showed.** Independent tests of the commands ran each 50 times, and found 50 sessions (also `du-leaves-its-session`).

**Cause.** Each command had to remember to close its client.

**Fix.** The commands of files, streams and keys get their client from `with_client`, which closes it. Their errors all end with a name such as
`[unknown]`, which those of streams lacked (`stream-errors-have-no-names`).

**Test.** The fault cases `kv-command-leaves-its-session` and `stream-errors-have-no-names`.

**Cost.** One more trip through the log.
