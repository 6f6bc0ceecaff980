# uneven-trash-lists-an-old-id

**Found by** an independent test of the operator's tools.

**How it showed.** An uneven backup had a directory both in the tree and in a trash. Both got new IDs, and the trash went on listing the old one.

**Cause.** `renumber_directories` does not file the trash's entry and its notes under the new ID.

**Fix.** It does so now, after all new IDs have been worked out, since those of the directories below follow from their former paths. Each holder of a split directory renames its own
part, and needs no word from the home. [Copies in disputed volumes](../copies-in-disputed-volumes.md) were fixed with it.

**Tests.** The case of this name, and `a_directory_that_gets_a_new_id_in_a_trash_is_listed_and_expires_under_that_id`, which also splits the directory.
