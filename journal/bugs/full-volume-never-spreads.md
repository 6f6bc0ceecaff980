# full-volume-never-spreads

## How it showed

A volume with 320 split directories filled its only shard. After two shards were added and a rebalance, every create still
got `no_space`. The planner made no transfer, and said that the routing table was full.

## The cause

A stopped volume may have only 256 split directories and four for each boundary. That limit is there to bound a tenant, but
it bound the planner too, which needs a split for every cut.

## The fix

A split can carry the option `makes_room`, which lifts that limit. The planner and operators set it, and a tenant's request
that has it is refused before it is logged. A transfer with the option may enter a stopped partition if its source is
stopped too. The planner sets that only for merges within one shard, so a full volume can still lose rows and holders.

## The test

`a_full_volume_with_hundreds_of_split_directories_spreads`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.
`splits_and_transfers_that_make_room_go_on_without_memory_and_no_tenant_may_send_one` tests the option.

## The cost

The command format has a new option, as one more byte after the others. Commands without it mean what they did. A stopped
shard can gain the rows of the planner's splits, at under 1 KB each.
