# new-addresses-make-replicas-diverge

**How it showed.** By reading, and then on real processes. It was never in a release. One of a shard's two replicas was down during a change of settings. Soon afterwards the cluster was stopped and [given new addresses](readdressed-cluster-cannot-start.md).
When the replica had caught up, both stopped with `DIVERGED`, and the shard was down. Their files and directories did not differ.

**Cause.** A new leader proposes its epoch's membership again, unless it knows that slot to be committed. It proposes the copy that it holds, whose addresses it has corrected. The replica that lagged applied that copy, and its peer had applied
the original. The digest of the log, which replicas compare, covered the addresses.

**Fix.** The digest leaves the addresses out. Nothing that a replica executes reads them.

**Test.** `a_replica_that_missed_the_last_change_agrees_with_its_peer_at_new_addresses` in `cli/tests/data/readdressing.rs`, and `the_log_digest_covers_a_membership_but_not_its_addresses`.

**Cost.** None.
