# salvage-compares-only-the-newest-files

**How it showed.** An independent review found it by reading. Two replicas of a shard stop during checkpoints, each with a snapshot of another partition that is ahead of both journals.
`backup --from-replicas --uneven` copied one of them. It left out the other's later writes without asking for `--allow-dropped`.

**Cause.** The [check for later writes](salvage-drops-later-writes.md) compared the two replicas' newest files, although those may hold different partitions.

**Fix.** Each file is compared with the same file of the replica that is copied. A second review saw that the copier turns to another replica if the first fails, so it now uses only those that pass the same comparison.

**Test.** `a_replica_that_is_ahead_in_one_file_is_not_covered_by_one_that_is_further_in_another`. It tests the comparison alone. Neither case was shown with real processes.

**Cost.** Such a backup needs `--allow-dropped`, even if the slots in question had no writes.
