# restore-fails-on-a-replicas-own-disk

**Who found it.** An independent test of the operator's tools.

**How it showed.** With a disk mounted at a replica's folder, `restore --data` failed with "Invalid cross-device link", after it had recorded its acceptors.

**Cause.** Checkpoints are built in one work folder, and were only ever renamed into place.

**Fix.** Across file systems they are copied and synced. The mark of an unfinished restore covers the copy.

**Options.** Building each in its node's folder would need no room on the first disk, but a folder must be empty when it is formatted.

**Test.** The case of this name in the fault suite.

**Cost.** The checkpoints must still fit on the disk of `--data` for a while.
