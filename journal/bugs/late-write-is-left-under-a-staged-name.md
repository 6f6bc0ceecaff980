# late-write-is-left-under-a-staged-name

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** `current` had become `previous`, and there was a new `current`. A tenant wrote a file in each after the tree was read. The old directory stayed under a staged name at the volume's top, with its late file.

**Cause.** The late file in the newer directory keeps that from being replaced, and nothing gives the old one its name back.

**Fix.** A live directory that makes way now [waits where it was](rollback-hides-live-files-over-a-quota.md), so the late file stays in the rolled-back path. The directory keeps its staged name until the next run, and is named.

**Test.** The fault case of this name.
