# small-volumes-fill-a-shard

## How it showed

It was found by reading, while the other faults of the planner were mended. A shard that was filled by volumes of under a quarter of
its limit each gave `no_space` beside an empty shard, until an operator ran a rebalance.

## The cause

The planner moved only whole parts of volumes that were spread already, and cut only partitions over a quarter of the limit.

## The fix

A shard that is over 80% full gives its largest parts, or pieces of them, to any shard under 80%, whether or not their volumes were
spread. It goes on until it is at 80%, or the two are within 5% of each other. No volume stays stopped under 84.7%, so a shard with a
stopped volume is left alone only when no other has room.

## The test

`a_shard_that_is_full_of_small_volumes_is_relieved`
in `crates/services/files/planner/tests/planner/progress.rs`.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.

## The cost

On a shard over 80% full, the entries of a small volume may leave the shard that an operator chose, and its operations then
cost what those of a spread volume do. `gridlog split --pause` prevents that. While such a shard can be relieved, the planner
reads what its 128 largest partitions hold in every round.
