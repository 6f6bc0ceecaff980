# new-shard-in-one-zone-passes

**Found by** an independent test that began from reading the code.

**How it showed.** `shard add` took three addresses in one zone without `--force`, because one lacked its `@ZONE`. `health` found nothing.

**Cause.** The guard counted the nodes without a label as a zone of their own.

**Fix.** The guard and `health` use the [fault sets](../fault-sets.md).

**Test.** `a_new_shard_in_one_zone_is_refused_though_a_replica_names_no_zone`.
