# old-trash-brings-back-a-lease

**Found by** an independent test of upgrades.

**How it showed.** A directory with a leased file went to the trash in format 4, and was undeleted in format 5 within the term. The lease was in force again.

**Cause.** Leases end when a subtree enters the trash, and format 4 does not do that.

**Fix.** From format 5 on, an undelete ends them too.

**Tests.** `a_lease_that_went_to_the_trash_comes_back_only_in_format_4`, and the fault case of this name.

**Cost.** An undelete of a directory reads the subtree or the partition's index of leases, whichever is smaller.
