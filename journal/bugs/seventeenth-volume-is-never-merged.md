# seventeenth-volume-is-never-merged

## How it showed

While 24 volumes each had two large renames a second, a directory that a rename had split in a volume with a later name stayed
split.

## The cause

Jobs were made in the order of the volumes' names, and only the first 16 were kept.

## The fix

Jobs are started in the order of how long each volume has waited for one of that kind. Merges and moves have 16 places each, so
long moves keep no merge waiting.

## The test

`a_volume_is_merged_however_many_with_earlier_names_are_busy`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.

## The cost

Up to 32 jobs run at once, where 16 did.
