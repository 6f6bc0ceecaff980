# crowded-directory-cannot-leave

**Open.** It is [the limit that remains](crowded-shard-keeps-a-directory-in-its-volume.md#the-limit-that-remains) after an earlier fix. A review of the documents counted it as a bug, since a volume's layout must show in no answer.

**How it shows.** A rename of a directory to another volume gives `overloaded`, for as long as the planner must keep over 4,096 split directories below it. Its subdirectories can be renamed one at a time.

**Cause.** The routes of those directories travel in one vote.

**Test.** None. It would take a volume of millions of files.
