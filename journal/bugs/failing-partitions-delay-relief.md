# Partitions that failed every transfer delayed the relief of a full shard

**How it showed.** In seeds 3635, 4130 and 4381 of [the planner's test over random layouts](../a-planner-that-cannot-stick.md), three of about 4,600, a tenant got `no_space` for a minute while another shard had room.
In each, the test makes every transfer to or from some partitions fail. No real fault is known that does that to one partition and not to its whole shard.

**Cause.** There were three.

- A volume at the cap on holders could use only the partitions that it had on the shard with room, even if all of them failed.
- A volume rested for 5 s after each failed relief, even if it had another to try that had nothing in common with the failure.
- A failure cast equal suspicion on both ends of all the job's pieces for ten minutes, so a sound partition came to look no better than a failing one.
  Seed 10920, one of 4,000 more, still failed for that reason when the other two were mended.

**Fix.** Such a volume gets another partition on that shard, from the reserve between 448 and 480 holders. A relief that shares no end with a failure does not wait for the rest to end.
Each failure puts two more ends under suspicion, so these attempts run out, and the volume's other jobs get their turns.

A failure is charged only to the pieces that did not move, if there are any. A piece that moves clears both its ends. Among the moves that have not failed, those go first whose ends have failed with the fewest others.

**Test.** `partitions_that_always_fail_keep_no_tenant_waiting_for_a_minute` in `planner/tests/planner/at_rest.rs` runs the four seeds.

**Cost.** After failed moves, a volume may reach 480 holders with no new shard. The planner then merges two of them if it needs another.
