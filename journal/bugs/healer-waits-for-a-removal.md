# healer-waits-for-a-removal

**How it showed.** An independent review lost a shard's other replicas just after a successor had begun to serve. The healer then did nothing more for that shard.
The log could not be trimmed, so all writes would have stopped once it was full. The same happened if a successor was lost with its zone, and then another replica died.

**Cause.** A shard got no successor while an earlier replacement was unfinished. That one ends with the removal of the old replica, which vetting refuses until two zones hold the shard.
So each step waited for the other.

**Fix.** Only a successor that is present and does not serve yet holds up the next. The limit on using up spares is now for each replica: neither a replaced one nor its successor gets another.

**Tests.** `a_shard_of_which_only_a_replica_and_its_successor_are_left_gets_another`, `a_successor_that_is_lost_with_its_zone_does_not_hold_up_the_rest_of_its_shard`,
and the simulator's `a_shard_of_which_only_a_successor_is_left_is_rebuilt_and_trimmed_again`.
