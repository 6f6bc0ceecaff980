# removal-counts-a-replaced-replica

**Found by** an independent test of healing.

**How it showed.** While a successor was copying a shard of three replicas, `member remove` took another without `--force`. The healer then removed the replaced one, which left two.

**Cause.** The guard counted both a replica and its successor.

**Fix.** It also compares the memberships without the replicas that have a successor.

**Test.** `a_replica_and_its_successor_count_as_one_when_another_is_removed`.

**Cost.** None.
