# absent-replicas-limit-is-ignored

**Found by** an independent test at the system's limits.

**How it showed.** While the replica with a limit of 1,024 MiB was down, its shard grew towards the others' 4,096. On its return it took 2,761 MiB, against a bound of 1,462. With a limit of 1,023 MiB the shard stopped in time.

**Cause.** `is_news` in the replica's `serving/memory.rs` logs a limit of 1 GiB or more only once something is stopped, so the shard does not know it. All the other cases of memory have smaller limits.

**Open.** No fix has been tried. The next step is to log every limit when a replica first serves.

**Test.** The fault case of this name is expected to fail.
