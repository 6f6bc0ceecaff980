# foreign-file-stops-an-upgraded-node

**Found by** an independent test of the operator's tools.

**How it showed.** A node of 0.4.0 refused to start if its folder held any unreadable file of another user, such as root's `aquota.user` at the top of a file system with quotas. Release 0.3.0 served on the same folders.

**Cause.** The check for [files that a run as root has left](wrong-owner-is-called-a-bad-disk.md) tested every plain file at the top of the folder.

**Fix.** It tests only the files that a node reads there, which `DataDir::FILES` lists.

**Test.** The fault case of this name.
