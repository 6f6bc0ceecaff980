# deleted-volume-keeps-its-contents

**Found** when the manual's steps for deleting a volume were tried as a new user would.

**How it showed.** The volume kept a trash, so the deleted files went there and the collector found none. `collect off` succeeded, and the store was never told of any of 10,000 files.

**Cause, fix and test.** See [dead-files-outlive-their-volume](dead-files-outlive-their-volume.md). The manual's steps now empty the trash, and collect until `collect off` succeeds.
