# restart-drops-the-feed

**Found by** an independent test of replicas.

**How it showed.** A watch that was 5.5 MiB behind, in a feed of 16, gave `trimmed` after a rolling restart.

**Cause.** A load runs on at least four lanes, and gave each a quarter of the feed, though the replica serves on one.

**Fix.** Each lane of a load may keep what a serving lane does, and `LoadingFeed` trims them together whenever they meet.

**Test.** The fault case of this name.

**Cost.** Between two meetings the lanes may hold the changes of 8 to 32 MiB of journal beyond the feed.
