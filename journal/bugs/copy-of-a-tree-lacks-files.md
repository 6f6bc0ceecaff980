# copy-of-a-tree-lacks-files

**Found** when the manual's recipe was tried as a new user would.

**How it showed.** The recipe was to watch, list, and apply the events. A directory that was renamed during the listing, or into the watched path, arrived without its files.

**Cause.** A directory's event does not name what is below it. And a listing has no position, so an exchange could be applied to a copy that already had it.

**Fix.** An event now only says which paths to read again, with their subtrees after a rename, an exchange, an undelete or an import. `examples/tree-copy` does that.
Applying events by ID would save reads, but a subtree that is listed later is newer than the events that follow, so it has the first problem again.

**Test.** `clients/python/tests/test_tree_copy.py` changes the tree before the copy's own reads.

**Cost.** One `stat` for each path of an event, and a listing of each directory that moves.
