# move-from-hdfs-takes-the-old-image

**Who found it.** An independent test with a real NameNode.

**How it showed.** After a rehearsal in the same folder, the real move copied the rehearsal's image, and every command succeeded.

**Cause.** `-fetchImage .` adds a second image, `fsimage_*` names both, and the viewer reads the first.

**Fix.** Each fetch gets a new folder. The commands are chained, and a failure removes `image.tsv`, since a failed save or fetch would otherwise have left the rehearsal's table for the next step.
The other steps had mistakes of the same kind:

- The rehearsal's import kept files that HDFS had since deleted. The page says to remove it.
- The list of quotas skipped the second row, which is the root only in a small image. It now skips the root by name, and the page says how to convert each number.
- A symbolic link became an empty file. The script now tells it by its block size of 0, and the import names and drops it. That form of row is from memory of the viewer's source, and no real image with a link was tried.
- The script needed Python 3.11, refused a blank line, and blamed the columns for a bad date.

**Test.** `scripts/from_hdfs_test.py` runs the blocks of the page against a stand-in for `hdfs`.

**Cost.** None.
