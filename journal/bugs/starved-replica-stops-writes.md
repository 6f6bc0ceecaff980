# starved-replica-stops-writes

**Found by** an independent test under load.

**How it showed.** One replica of three was too slow for the log, and another died. Writes stopped for up to 48 s, with spares idle.

**Cause.** The healer counted every replica that answered as a copy.

**Fix.** A replica that has not been saving for an absence counts as none, by the reports that trimming uses. So the dead one is rebuilt at once. The
slow one is not replaced.

**Test.** `a_replica_that_does_not_keep_up_is_no_copy`.
