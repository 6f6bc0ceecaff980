# holder-cap-stops-spreading

## How it showed

A volume with 448 partitions, nearly all empty, got `no_space` with one shard at 94% and three at 0.2%.

## The cause

A piece could go only to an unused partition, and a volume at the cap got none.

## The fix

At the cap, a piece that is moved for room joins the volume's smallest partition on the chosen shard. If the volume has none
there, it gets one, up to the namespace's limit of 480. At that limit two parts are merged first. Ranges of reused partitions can
outlive their entries, so a directory with over 1,024 ranges loses those that are nearly empty.

## The test

`a_volume_with_all_the_holders_that_it_may_have_still_spreads`,
`a_directory_that_nears_its_limit_on_ranges_loses_the_empty_ones`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.

## The cost

At the cap, partitions can grow beyond the size at which they would be cut. No cut is made for load there, as before.
