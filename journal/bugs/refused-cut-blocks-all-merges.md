# refused-cut-blocks-all-merges

## How it showed

A volume had over 24,576 split directories and one partition that was too large. The planner neither cut nor merged, and
large renames failed for good.

## The cause

The planner's splits stopped at three quarters of the table, though renames could fill it. A cut was always chosen before a
merge, and after it failed the whole volume was left alone until the same cut was chosen again. Before a cut the planner also
asked for the size of every split directory, one after another, which held up the round for all volumes.

## The fix

The planner has a reserve of 8,192 rows beyond the 32,768 that renames may use. The kinds of job for one volume take turns,
and a failure puts off only its own kind. A failure stays reported while other kinds of job succeed. Split directories with few
entries are weighed from what the planner has read already.

## The test

`a_volume_with_a_full_table_and_too_large_a_partition_is_both_cut_and_merged`,
`a_cut_that_is_always_refused_holds_up_no_merge_and_stays_reported`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.

## The cost

A routing table can be a quarter larger than before. A cut may wait for one merge of the same volume.
