# one-host-is-warned-of-its-zone

**How it showed.** On a cluster of one machine, `health` warned that the machine's zone held a whole write quorum, and advised moving a node elsewhere.

**Cause.** A node with no zone was counted as being outside that zone.

**Fix.** On one machine, a node with no zone cannot be in another.

**Test.** The fault case of this name. It fails on 0.3.0.

**Cost.** None.
