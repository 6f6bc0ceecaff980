# guard-misses-a-hosts-outage

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** In three zones, `member add` and `member remove` put every leader node on one host, without `--force`. That host's loss then stopped the cluster.

**Cause.** The guard compared outages only for single nodes. For hosts and zones it compared only the copies of data.

**Fix.** It also refuses a change after which the loss of a host or zone would take a whole role or every write quorum, or stop trimming, if none could before.
A change that takes the only copies out of one place is still allowed, since data comes first.

**Test.** `no_host_or_zone_gets_every_node_of_a_role_or_most_of_a_shard_without_force`, and the fault case of this name.

**Cost.** More changes need `--force`, such as putting two of a shard's three replicas in one zone.
