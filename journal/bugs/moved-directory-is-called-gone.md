# moved-directory-is-called-gone

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** A tenant moved a directory from a part of the tree that had not been listed to one that had. The rollback made an empty copy, and said that its file had gone for good or been moved out. Release 0.4.0 does the same.

**Cause.** A walk cannot see such a move.

**Open.** `export` follows the change feed to notice it, and a rollback could do the same.

**Test.** The fault case of this name is expected to fail.
