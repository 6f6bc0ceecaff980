# A recursive delete left split directories in an index

**How it showed.** An independent review deleted a split directory that had another below it. The partition's checkpoint then
differed from that of a copy restored from it. If a count of the lower directory was in flight, its holders reported altered
memory. That report depends only on the log, so every replica would reload its disk.

**Cause.** `Layout::remove_tree` removed the lower rows, but left their IDs in the set that confirms that a directory is not split.

**Fix.** It removes the IDs too. The namespace's tests now fail on a report of altered memory even where they skip the invariants.

**Tests.** `a_count_may_outlive_a_split_directory_that_is_deleted_with_its_parent` and
`a_deleted_tree_of_split_directories_leaves_what_a_restore_would`.

**Cost.** One more removal from a set for each split directory that is deleted.
