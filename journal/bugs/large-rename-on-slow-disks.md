# large-rename-on-slow-disks

**Open.**

**Found by** [an independent check of the promises](../checking-the-promises.md), in its layout `slow-tree`.

**How it showed.** The acceptors' syncs took 1.1 s, and the planner kept splitting the volume. A rename of a directory of 500 files out of that volume then outlasted the 30 s that the layout allows. The directory stayed whole.

| Build | Three runs, s |
| --- | --- |
| `766c1b1c` | 24.6, over 30, over 30 |
| `565f0fbd` | 25.7, 27.3, over 30 |
| `f377b237` | 25.0, 25.3, over 30 |

`564fa52a` then stated it as a limit.

**Cause.** Those runs were not traced.

**Test.** None but that layout, which seldom draws these conditions.
