# The errors of `gridlog stream` had no names

**How it showed.** In an independent test of the commands, a script could not tell a refusal from a write in doubt.

**Cause.** Each family of commands reported its own errors, and that of streams left out the name.

**Fix.** They [share `with_client`](kv-command-leaves-its-session.md), and every error ends with a name such as `[unknown]`.

**Test.** The fault case `stream-errors-have-no-names`.

**Cost.** None.
