# A full shard seemed nearly empty while its smallest replica was down

**How it showed.** An independent review of the planner found it by reading. A shard goes by the smallest memory limit among its replicas, also while that replica is down. The planner saw only the limits of those that were up.
So it would not relieve a shard whose tenants got `no_space`, and `shard rebalance` and `volume move` could plan to overfill one. `health` called such a shard full, and gave a share of the wrong limit.

**Cause.** A replica's status had its own limit, and not the one by which it stops volumes.

**Fix.** The status has the smallest of the replica's own limit and those that its peers have logged. The metric `replica_state_limit_bytes` is still the replica's own.

**Test.** `a_replica_reports_the_limit_that_its_shard_goes_by` in `replica/tests/replica/memory.rs`.

**Cost.** None. No message changes its form.
