# undo-takes-an-open-file-for-an-upload

**Found by** an independent test of [the new planner](../rollback-rules.md), which caused it.

**How it showed.** A file was leased at the moment, its directory was renamed, and the file was deleted. A rollback took it for an upload that had left its directory, and left it in the trash.

**Cause.** The trash has only a path, which was compared with the old path alone.

**Fix.** The present path of the old directory counts too. A directory that was renamed both before and after the delete still misleads it, and the file is then named with its ID.

**Test.** The fault case of this name.
