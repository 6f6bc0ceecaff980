# pinned-shard-stops-all-spreading

## How it showed

One small volume was moved to a new shard. Another volume then filled its shard and got `no_space` for good, beside a shard
with room. An import from a file lost its boundaries in the same way.

## The cause

The planner chose the emptiest shard for each piece. A shard that holds only pinned partitions has no unused one to give,
so the whole job failed, and the next was the same.

## The fix

Only the shards over which partitions are dealt are asked for an unused one, by the planner, `gridlog import` and
`gridlog split`. A volume can still use the partitions that it has on another shard. A piece for which no partition is found, or
whose split is refused, is left out, and the other pieces move.

That left [a shard with room unused](pinned-shard-relieves-no-other.md), which has since been fixed.

## The test

`a_volume_spreads_beside_a_shard_that_has_only_a_pinned_volume`,
`imports_and_operators_place_nothing_on_a_shard_that_has_only_a_pinned_volume`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.

## The cost

A volume that was given a shard of its own gets no more partitions there. If it grows large, its pieces go to the other shards.
