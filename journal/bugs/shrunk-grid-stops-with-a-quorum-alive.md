# shrunk-grid-stops-with-a-quorum-alive

**Found by** an independent test of the operator's tools.

**How it showed.** One machine of three was cut off for 13 s, and returned as a second lost power. The two healthy machines served nothing, and neither `vouch` nor `grid reshape --force` helped. With healing off they served.

**Cause.** `Plan::mend_grid` shrinks any three rows with a write quorum of 2, so the machine that returns has no seat. With one column, shrinking gains only a reboot without `vouch`.

**Open.** No fix has been tried. The next step is to shrink only a grid of two columns or more.

**Test.** The fault case of this name is expected to fail.
