# wrong-owner-is-called-a-bad-disk

**How it showed.** After one run as root, a node under its usual user said that the disk under its vote log had failed.

**Cause.** Every error from the vote log was taken for the disk's.

**Fix.** Before a node opens its folder, it looks for a file of another user that it may not use. The error names the file, both users and the `chown` command.

**Test.** The fault case of this name. It fails on 0.3.0.

**Cost.** One pass over the names in the folder at each start, which was not timed.
