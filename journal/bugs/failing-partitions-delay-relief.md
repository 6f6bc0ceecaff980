# Partitions that fail every transfer can delay the relief of a full shard

This bug is open.

**How it shows.** In seeds 3635, 4130 and 4381 of [the planner's test over random layouts](../a-planner-that-cannot-stick.md), three of about 4,600, a tenant gets `no_space` for a minute while another shard has room.
In each, the test makes every transfer to or from some partitions fail. No real fault is known that does that to one partition and not to its whole shard.

**Cause.** A volume tries one relief at a time, and rests for 5 s after each failure. It tries every pair of source and destination before it repeats one, and many pairs have a failing end.
In two of the seeds the volume is also at the cap on holders, and the partition that it would use on the shard with room is one that fails.

**What is left to try.** A volume at the cap could be given an unused partition on a shard where all that it has have failed, as it is on a shard where it has none. A relief that shares no end with any failure could go without the rest.

**Test.** `partitions_that_always_fail_keep_no_tenant_waiting_for_a_minute` in `planner/tests/planner/at_rest.rs` is expected to fail.
