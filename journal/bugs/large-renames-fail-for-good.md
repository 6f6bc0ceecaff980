# large-renames-fail-for-good

## How it showed

On a shard that was 70% full, no directory that a rename had split was ever merged. Once the routing table was full, every
large rename got `overloaded`, with no load and for good.

## The cause

The planner merged nothing into a shard over 60% full, even from the same shard, where a merge only frees memory. Nor did it
merge into a partition that was at its limit, or any directory over 16 MiB, however full the table was.

## The fix

A merge within one shard needs no room. What a rename has split is merged from another shard up to 75% of the limit, whatever
the size of the partition. If over 2,048 rows would stay, the size of the directory no longer matters, and the smallest go first.
If half the table would stay, a merge may fill the shard, which is then relieved like any other.

## The test

`what_renames_have_split_is_merged_on_a_crowded_shard_and_even_on_a_full_one`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.
`the_more_rows_renames_leave_the_less_size_and_room_keep_them` tests the two thresholds.

## The cost

Large directories are copied after a rename, in a volume that has thousands of them.
