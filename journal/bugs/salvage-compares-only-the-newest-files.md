# salvage-compares-only-the-newest-files

**How it showed.** An independent review found it by reading. Two replicas of a shard stop during checkpoints, each with a snapshot of another partition that is ahead of both journals.
`backup --from-replicas --uneven` copied one of them. It left out the other's later writes without asking for `--allow-dropped`.

**Cause.** The [check for later writes](salvage-drops-later-writes.md) compared the two replicas' newest files, although those may hold different partitions.

**Fix.** Each file is compared with the same file of the replica that is copied. A second review saw that the copier turns to another replica if the first fails, so it now uses only those that pass the same comparison.

A third review found two more faults. A bundle's slot is only that of its latest snapshot, so one replica's later bundle may still have an earlier snapshot of some partition. A bundle that is ahead of the journals
is now covered by no other replica's. And the command preferred a replica with no later snapshots, and then refused because another had some. It now prefers one that covers the rest.

**Test.** `a_replica_that_is_ahead_in_one_file_is_not_covered_by_one_that_is_further_in_another`. It tests the comparison alone. `a_replica_that_fails_is_replaced_by_one_with_earlier_snapshots_only_by_consent` and the two tests after it, in `crates/log/backup/src/salvage/tests.rs`,
run the whole backup against models of replicas. The planted bug is `any-replica-is-a-second-source`. None of these cases was shown with real processes.

**Cost.** Such a backup needs `--allow-dropped`, even if the slots in question had no writes.
