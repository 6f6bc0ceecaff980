# third-zone-stops-growth

**Found by** an independent test of the fix of [growth-seats-two-on-one-host](growth-seats-two-on-one-host.md), which caused it.

**How it showed.** Acceptors and replicas were in two zones, and a third had only a batcher. The grid shrank while an acceptor was away, and never grew again.

**Cause.** A zone gets a second seat only if there is no third zone, and `FaultSets::may_grow` counted every zone with a server.

**Fix.** It counts the zones with an acceptor or a replica. Acceptors alone would not do: a zone whose only acceptor has been moved away would stop counting, and the healer would put a write quorum in one of three zones.
The simulator's oracle counts in the same way.

**Test.** The fault case of this name.

**Cost.** A review found one narrow way to a write quorum in one zone. The grid has shrunk, the third zone has no replica, and an operator moves its only acceptor to another zone.
By our reading, the guard judges that move as if the grid had grown, and so demands `--force`. We did not run that.
