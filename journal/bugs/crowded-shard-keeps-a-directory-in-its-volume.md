# On a shard that was 76% full, a directory could never leave its volume

**How it showed.** An independent review varied [`large-renames-fail-for-good`](large-renames-fail-for-good.md). Renames from another shard left 4,200 small split directories below one directory.
Its shard was 76% full, and the other was nearly empty. The planner merged none of them, so a rename of the directory to another volume was refused for good. That broke promise D17.

**Cause.** What renames leave was merged into a shard only up to 75%, until 16,384 rows were waiting. A shard is relieved only above 80%, so between the two nothing happened.

**Fix.** Once over 2,048 split directories would stay, merges may fill a shard to 84.5%. No volume stays stopped below that, and the shard is relieved on the way there, which makes room for more merges.
This cannot go round in a circle, since only renames make such directories, and the rule ends at 2,048 of them.

**Test.** `a_directory_with_thousands_of_split_directories_can_leave_a_crowded_shard` in `planner/tests/planner/progress.rs`.

**Cost.** One volume's merges can now cause other volumes on its shard to be spread.

## The limit that remains

One rename takes at most 4,096 split directories to another volume, since their routes travel in one vote. The planner leaves a volume with at most 2,048 of those that renames have split, unless it has no shard
under 80% to make room with. More can stay only if they lead to boundaries between large or busy ranges. Merging those would make a partition too large or too busy, which is worse.

That breaks no promise. The documents of 6d81b22 state this limit, and D17 promises the rename only once the planner has made room. The error is `overloaded`, which is definite, and the subdirectories can be renamed one at a time.
