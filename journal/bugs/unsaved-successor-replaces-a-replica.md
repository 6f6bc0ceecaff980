# unsaved-successor-replaces-a-replica

**Found by** an independent test of healing.

**How it showed.** A successor on a full disk caught up in memory and served. The healer removed the old replica, which was back and sound.

**Cause.** Only the shard as a whole had to have enough copies. Nothing asked what the successor had saved.

**Fix.** The healer goes by the reports that trimming uses: the successor must be saving, and have the shard on disk as of the present epoch. `member
replace` and `member drain` wait for the same.

**Test.** `the_healer_removes_a_replica_only_once_its_successor_has_saved_the_shard` and
`a_replica_is_not_removed_for_a_successor_that_has_saved_nothing`.
