# shrunk-grid-is-all-well

**Found by** trying the manual as a new user would.

**How it showed.** `health` said that all was well with a grid of two rows, if healing was off or the membership had just changed. Stopping the next
machine then stopped the cluster.

**Cause.** `health` knew of a shrunk grid only from the healer's obstacles.

**Fix.** It reads that from the membership. `gridlog healing off` warns of it too.

**Test.** `a_shrunk_grid_is_a_trouble_whatever_the_healer_says`.
