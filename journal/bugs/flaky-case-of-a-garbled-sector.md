# flaky-case-of-a-garbled-sector

**How it showed.** On a busy machine, the fault case `damaged-last-sector-passes-for-torn ALL=1` once could not set itself up: "cannot find the last vote".

**Cause.** The case kills all three acceptors as soon as a write is acknowledged, and garbles that write's vote on each. But two votes acknowledge a write, so the third acceptor may not have written its own. The system was right.

**Fix.** Such an attempt has lost the race to place its fault, and the runner starts it afresh. The case still fails at once if fewer than two acceptors have the vote. Its timing and verdict are unchanged,
since waiting for the third vote would give the replicas time to save the write.
