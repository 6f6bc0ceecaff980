# rollback-deletes-a-directory-for-nothing

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** A file had been replaced by a directory, and no longer fitted under its quota. The newer directory went to the trash, and the name stayed empty. The status was 1.

**Cause.** No move can replace a directory with a file, so the directory is deleted first. The old file waits at the volume's top, which tests only the volume's quota.

**Open.** An exchange would move the newer directory, and a tenant's late writes with it, which the planner's third rule forbids. The file could instead wait beside the directory, but then needs room for both.

**Test.** The fault case of this name is expected to fail.
