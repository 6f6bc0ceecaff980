# dead-successor-blocks-healing

**Found by** reading the manual, which listed it as a limit.

**How it showed.** If a successor died too, the replica got no other until an operator removed one of the two.

**Cause.** The rule was meant to keep whatever ends each successor from using up the spares.

**Fix.** A successor that has been absent for as long as a rebuild waits is removed, if another spare could be tried. The leader vets that like any
removal. A test that asserted the old limit now does so only for the last spare.

**Test.** `a_successor_that_dies_or_cannot_save_makes_way_for_the_next_spare`.

**Cost.** A fault that ends every successor, but not the replicas that serve, uses up one spare every five minutes.
