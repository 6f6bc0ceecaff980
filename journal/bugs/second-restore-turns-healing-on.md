# second-restore-turns-healing-on

**Who found it.** An independent test of the fixes to backups.

**How it showed.** `healing off` outlasted one restore, but not a second.

**Cause.** A setting counted as chosen only if it differed from the first membership's, into which the first restore had written it.

**Fix.** It is compared with the default for those nodes.

**Test.** `a_restore_gives_back_the_full_grid_the_copies_and_the_healing`.

**Cost.** None.
