# up-starts-during-a-restore

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --dir` was killed while it verified the backup. `up` then made a new, empty cluster in that folder.

**Cause.** The restore locked and marked its folder only after that first reading, so that a damaged backup would leave nothing.

**Fix.** It marks the folder first, and removes the mark, and a folder that it made, if the backup is damaged.

**Test.** The case of this name.
