# restore-strands-contents

**Who found it.** The manual was tried as a new user would.

**How it showed.** Files that were made after a backup are never reported dead by the restored cluster, so their contents stayed in the store for ever. A sweep by `export` would have erased files in the trash.

**Cause.** Nothing told the store which IDs the restore had undone.

**Fix.** IDs are positions, so they are those from the end of the backup to the start of the new generation. `restore` prints that range, and the example store has `sweep`. The range covers the generations in between too, whose
clusters are given up as well. An uneven backup has no one last position, so its restore prints none.

**What remains.** A create that was waiting for a lock at the backup has an ID just below the range. Its contents stay.

**Test.** `test_no_blob_is_lost_or_leaked_through_a_restore`.

**Cost.** One more line of output.
