# move-has-no-earlier-source-base

**Found by** an independent test of the archive's fixes, before any release had the bug.

**How it showed.** A restore across a move failed on a damaged base of the source, although the base before it was sound.

**Cause.** Only the destination had earlier bases to fall back on.

**Fix.** For each base of the destination, a restore also tries up to two plans that do without one of the sources' bases.

**Test.** The case of this name.
