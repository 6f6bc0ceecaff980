# up-starts-before-a-restores-mark

**Found by** an independent test of the fix of [up-starts-during-a-restore](up-starts-during-a-restore.md).

**How it showed.** A restore was killed while it waited for another place's records. `up` then made an empty cluster.

**Cause,** by reading. The command chooses a generation before the library marks the folder.

**Open.** The case of this name shows it. No fix has been tried.
