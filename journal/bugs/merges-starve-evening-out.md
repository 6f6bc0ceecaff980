# merges-starve-evening-out

## How it showed

While eight volumes each received two large renames a second, a spread volume filled one shard and got `no_space` beside an
empty one.

## The cause

Shards were evened out only in a round in which no volume had a job, because the planner could not tell what the jobs under way
would do to the shards. It also looked only at the fullest shard and the emptiest.

## The fix

The planner counts what each job still has to move. That is added to the destination when it looks for room, and taken from the
source when it looks for excess, so a job that then fails causes no other move. Any volume can be evened out in any round, between
any two shards. Samples of a busy partition are now kept while its volume has a job, since frequent merges could keep it from
being cut for load in the same way.

## The test

`shards_are_evened_out_while_other_volumes_keep_needing_merges`
in `crates/services/files/planner/tests/planner/progress.rs`, and the case of this name in the fault suite.
[The planner's journal](../a-planner-that-cannot-stick.md) has the test over random layouts.
`a_busy_volume_is_cut_though_merges_hide_it_in_every_other_round` tests the samples.

## The cost

Several volumes may be moving at once where one did.
