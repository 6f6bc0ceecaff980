# uneven-trash-lists-an-old-id

**Found by** an independent test of the operator's tools.

**How it showed.** An uneven backup had a directory both in the tree and in a trash. Both got new IDs, and the trash went on listing the old one.

**Cause.** `renumber_directories` does not file the trash's entry and its notes under the new ID.

**Open.** The case of this name shows it. No fix has been tried.
