# restore-ignores-servers-and-pin

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --servers 3 --pin` dropped both settings, and `restore --grid 1x1` could turn healing on.

**Cause.** The original's settings replaced those that the flags had set.

**Fix.** What a flag has set stays, and healing needs a write quorum above one.

**Test.** `a_restore_gives_back_the_full_grid_the_copies_and_the_healing`, in the backup crate.
