# watch-started-in-an-outage-exits

**Found by** an independent test of the commands.

**How it showed.** `gridlog watch --from P` exited if its shard was down when it started.

**Cause.** Only the loop that follows waited out an outage, and not the opening.

**Fix.** With `--from`, the opening does too. Without it the command still fails, since it could not say which changes it had missed.

**Test.** The case of this name.
