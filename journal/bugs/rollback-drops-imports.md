# Going back to an older program dropped acknowledged imports

**How it showed.** An independent review upgraded a cluster from `766c1b1c`, imported 100 files, stopped every node at once, and started `766c1b1c` on the same folders.
It served without the files, `gridlog verify` passed, and `gridlog health` said that all was well. The newer program then refused the folders, because their replay gave another state.

**Cause.** [Atomic imports](split-import-is-seen-half-done.md) added a flag to every import, and no version on disk was raised. The older program takes such a command for a malformed one, which changes nothing.
Only the `state-hash` file could show the difference, and it lags behind the journal. A backup has the same commands and the same kind of hash.

**Fix.** A folder's `identity` and a backup's `manifest.json` have version 4, so the older program refuses them. A folder of version 3 still loads. Its version is raised before the node writes anything else, and the node does not start if that fails.

**Test.** `a_folder_from_before_atomic_imports_is_taken_over_and_then_refused_by_its_program`.

**Cost.** An upgrade cannot be undone but from a backup that was taken before it, even if nothing has been imported since.
