# staged-upload-goes-to-the-collector

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** One rollback put a finished upload back in the trash under a staged name. A second, to a moment at which it was under way, undeleted it among the uploads with status 0.

**Cause.** Any staged name counted as one in the file's own directory.

**Fix.** A staged name has the path by which the earlier rollback knew the file, and that path's directory is now compared.

**Test.** The fault case of this name.
