# old-trash-brings-back-a-lease

**Found by** an independent test of upgrades.

**How it showed.** A directory with a leased file went to the trash in format 4, and was undeleted in format 5 within the term. The lease was in force again.

**Cause.** Leases end when a subtree enters the trash, and format 4 does not do that.

**Open.** An undelete could end them too. The fault case of this name shows it.
