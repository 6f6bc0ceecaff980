# up-starts-before-a-restores-mark

**Found by** an independent test of the fix of [up-starts-during-a-restore](up-starts-during-a-restore.md).

**How it showed.** A restore was killed while it waited for another place's records. `up` then made an empty cluster.

**Cause,** by reading. The command chooses a generation before the library marks the folder.

**Fix.** `restore --dir` makes its work folder before it reads anything, even the manifest. `up` refuses a folder that has one. If the restore is refused, it removes the folders that it made, provided that they are empty.

**Test.** The case of this name.

**Limits.** The library deletes the work folder and makes it again, so the folder is empty between two system calls. `restore --data` is unchanged, since `host` never formats with a restored configuration.
