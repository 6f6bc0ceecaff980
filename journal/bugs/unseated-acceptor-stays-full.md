# unseated-acceptor-stays-full

**Found by** an independent test of healing.

**How it showed.** An acceptor lost its seat while the log was full. The log was trimmed later, but that acceptor stayed full, and `health` exited 2
for good.

**Cause.** Only seated acceptors were told how far the log had been trimmed.

**Fix.** The leader answers a spare that reports a full disk with the log's progress. Such a report no longer makes it trim without slack.

**Test.** The fault case of this name.
