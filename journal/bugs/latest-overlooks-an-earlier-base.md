# latest-overlooks-an-earlier-base

**Found by** an independent test of the archive's fixes, before any release had the bug.

**How it showed.** A new shard's two newest bases were unproven. Plain `status` showed a window up to the end, from the base before them, but `latest` and `status --max-lag` failed.

**Cause.** Those list two bases of each shard, and listed more only if they found no window at all. There was one from before the shard had partitions.

**Fix.** They also list more if the end is unproven.

**Test.** The case of this name.
