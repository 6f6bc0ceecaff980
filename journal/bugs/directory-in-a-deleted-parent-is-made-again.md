# directory-in-a-deleted-parent-is-made-again

**Found by** an independent test of the fixes of earlier finds.

**How it showed.** The directory above the rolled-back path was deleted, and the path was made again. Its old subdirectory returned with a new ID and no quota, and the status was 0. Release 0.4.0 does the same.

**Cause.** A rollback never opens a deleted directory above its path, and does not wait for one before it makes a directory again.

**Open.** Waiting for those too is one condition less in `check_can_return`, but has not been tried against the random histories.

**Test.** The fault case of this name is expected to fail.
