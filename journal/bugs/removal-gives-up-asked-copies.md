# removal-gives-up-asked-copies

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** With `--replicas 4 --copies 4`, `member remove` took the shard to two replicas without `--force`.

**Cause.** Once `copies` was honoured, any loss stopped the trimming both before and after, so the guard saw no new risk.

**Fix.** The guard also refuses a change that leaves a shard too few replicas for the copies that it has.

**Test.** The fault case of this name.
