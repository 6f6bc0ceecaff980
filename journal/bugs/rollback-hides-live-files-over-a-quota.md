# rollback-hides-live-files-over-a-quota

**Found by** an independent test of [the new planner](../rollback-rules.md), which caused it.

**How it showed.** Five logs had been rotated in a directory that was over its quota. A rollback left three of them at the volume's top, and neither a second run nor an undo could return them.

**Cause.** A live entry that was in the way waited at the volume's top. That took it out of its directory's quota, and the move back counted as growth.

**Fix.** It waits beside the name that is being freed, as an old directory already did during a handover. It then only ever moves up, and only out of directories that are about to go.

**Test.** The fault case of this name.
