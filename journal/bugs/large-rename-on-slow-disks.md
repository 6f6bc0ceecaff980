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

**It needs no planner.** With one acceptor, syncs of 1.1 s and the planner paused, such a rename took 31 s in each of three runs of `ff73aacb`, and 29 s with 0.2.0.
With the planner splitting, it took 30 to 50 s, and 30 to 46 s with 0.2.0.

**Likely cause.** A directory of over 64 KiB is split before it is renamed, and so are the ancestors of both paths. Each step takes trips through the log. We have not traced them, and no fix has been tried.

**Test.** The fault case of this name is expected to fail. Its syncs take 1.5 s, so that it is not at the edge: it showed the bug in 20 runs of 20. Its control, with 40 files, takes 9 s.
