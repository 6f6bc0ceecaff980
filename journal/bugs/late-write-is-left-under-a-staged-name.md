# late-write-is-left-under-a-staged-name

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** `current` had become `previous`, and there was a new `current`. A tenant wrote a file in each after the tree was read. The old directory stayed under a staged name, with its late file.

**Cause.** The late file in the newer directory keeps that from being replaced, and nothing gives the old one its name back.

**Open.** The directory is named, and nothing is overwritten. A fix would move it back to where it was read, if that name is still free.

**Test.** The fault case of this name is expected to fail.
