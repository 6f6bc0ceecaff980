# Listing a tree that is being renamed

**The problem.** `export` and `find` read one page at a time. A job that committed by renaming a directory from ahead of the walk to behind it
took all 100 of its files out of an export, which exited with status 0. The manual advised comparing an export with the store, and so erasing those files' contents.
A renamed file was missed or listed twice in the same way.

| Option | Why it was chosen or not |
| --- | --- |
| Read at one position | Replicas keep no old versions. A backup is that already |
| Remember every ID that has been listed | The memory grows with the tree, and it does not find what was missed |
| Fail at any rename | It is right, but uploads end with a rename, so a busy volume could never be exported |
| Follow the feed, correct for files, and fail for directories | Chosen |

**How it works.** Entries are held back in batches until the feed has caught up with them. So when a file's first rename arrives, its old path shows whether it has been listed.
If it has, the walk skips it from then on. If not, it is listed when the walk meets it, or is fetched at the end. Files with IDs above the starting position are new, and take no memory.
The check, in `walk/checked.rs` and `walk/renames.rs`, asks only that entries come in order, so another source can replace the walk.

**What the first design got wrong.** It listed a renamed file at its new path. Two files could then be listed at one path, of which `import` keeps only the first.
So a file is listed at the path that it had at the start, and a newer file there is left out. An exchange with a new file would then hide a path that never was free, so an exchange fails the listing.
An undelete does too, since with a delete it moves a directory.

**The cost.** A listing makes its volume record changes for 15 minutes, and each batch takes two more reads. A spread volume's feed needs every shard.
A watch cannot begin while the log is full. The listing then waits for its timeout, and succeeds if the log's last slot has not moved, which only a key for all volumes can ask.
