# old-edit-undoes-a-move

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** An edited zone was logged, and taken back with `member move`. The next restart logged the edit again.

**Cause.** That of [second-zone-edit-is-ignored](second-zone-edit-is-ignored.md).

**Fix.** The same. A leader node that never saw the edit logged, because it was down or still had the old file, can still make it once.

**Test.** The fault case of this name.
