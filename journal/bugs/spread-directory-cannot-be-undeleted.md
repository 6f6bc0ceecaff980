# spread-directory-cannot-be-undeleted

This bug is open. It was found by an independent test.

**How it shows.** A directory 40 names deep, with hundreds of holders, is deleted into the trash. An `undelete` at its own path gives `cross_volume`. It can be put back higher up, so nothing is lost.

**Cause.** An `undelete` is a rename out of the trash, which shares no ancestor with the target. So every holder counts a new placeholder for every directory above the target, and their number passes
[the limit for one rename](spread-directory-cannot-move-far-down.md).

**What was considered.** None of these was built.

| Way | Why not |
| --- | --- |
| Exempt an `undelete` from the limit | The delete has freed the placeholders, and their memory may have been used since. One step could again [overrun the memory limit](one-rename-overruns-the-memory-limit.md) |
| Count only the placeholders that are new | The holders have pruned them, so nearly all are new |
| First give each holder an empty range of the target's parent | That takes a range transfer for each holder, which the planner may merge away meanwhile |

**Test.** The fault case of this name is expected to fail.
