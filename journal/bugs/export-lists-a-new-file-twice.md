# export-lists-a-new-file-twice

**Found by** an independent test of rollback, export and import.

**How it showed.** A file was made during an export, was listed, and was then renamed ahead of the walk. The export listed it again and exited 0. An import of that listing gave two files the same `data`.

**Cause.** `Renames` followed only the files that were there at the start. A file that was made or moved in later was listed wherever the walk met it.

**Fix.** Such *newcomers* now have one rule, in `Renames::take_newcomer`. A newcomer is left out if its ID has been listed, if a file is listed at or above its path, or if it is a file and another is listed below its path.
Leaving out every new file would have been simpler, but then a path that an upload replaces would vanish from the listing.

**Test.** `a_listing_is_a_tree_that_has_each_file_once_and_all_that_stayed` walks 20,000 random trees beside a writer. `a_listing_stays_a_tree_with_each_file_once_beside_uploads_and_new_directories` runs the program.

**Cost.** 20 bytes for each new file that is listed, within the 256 MiB that renames had. So an export that lists over 13 million files that were made while it ran now exits 1.
