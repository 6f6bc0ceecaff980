# restore-loses-the-notes-of-imports

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** After a backup and a restore, the same user's import made every file of a renamed tree again.

**Cause.** The notes were filed under the cluster's ID, which a restore changes.

**Fix.** They are filed under the original cluster's ID, as the notes on generations are. A file that was imported after the backup then counts as made, and needs `--remake`. That is right, since the old cluster may have reported it dead.

**Test.** The fault case of this name.
