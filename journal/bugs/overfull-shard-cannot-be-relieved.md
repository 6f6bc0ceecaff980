# overfull-shard-cannot-be-relieved

## How it showed

A shard of ten volumes held 131% of its memory limit, after the limit was lowered. After `shard add`, both
`shard rebalance` and `volume move` were refused with "move smaller volumes off it first". No volume was small enough.

## The cause

Both ends of a move hold a copy of the partition that is in transit. The commands demanded that a shard's size and
that copy together stay under 125% of its limit, which no move can meet on a shard that is over 125% already. A
rebalance also planned without regard to that check, so one partition that was too large to copy had the whole plan
refused. The new shard then got no partitions, and the planner could not use it either.

## The fix

A copy may take a shard's free memory and a quarter of its limit. That is the old rule for a shard within its limit,
and it leaves the quarter to a shard beyond it. The planner keeps partitions under that size. A rebalance leaves out the
moves that would be refused for their copy, and carries out the rest. `--force`, which `volume move` now takes too,
allows any copy. It does not allow a plan that fills a shard.

## The test

`a_shard_that_is_far_over_its_limit_can_be_relieved` and
`a_partition_that_is_too_large_to_copy_stays_unless_forced_and_holds_back_no_other` in
`crates/log/cluster/tests/balance.rs`, and the case of this name in the fault suite.

## The cost

A replica that is over its limit takes still more memory while a partition leaves it: up to a quarter of the limit for
each of the two copies that it may send at once.
