# mended-volume-fails-its-audit

**How it showed.** An independent review restored an uneven backup in which a volume had been deleted, but the catalogue still listed it. It mended that with `mkdir`, as the manual says.
`gridlog verify` then reported altered memory on every replica of the catalogue's shard. Each loaded its disk, replayed the `mkdir` and failed again. A partition that fails its audit is never written to a checkpoint.

**Cause.** The catalogue put the new volume's record in the place of the old one, but kept the old directory, which has a copy of the ID. That was harmless, since the catalogue's directories are empty,
until audits began to [compare the two IDs](altered-snapshot-replaces-the-good-file.md). The test of this mending checked the invariants only after it had deleted the volume again.

**Fix.** The catalogue deletes an entry with another ID before it stores the new one. No digest or snapshot changes, so older logs replay as before.

**Tests.** `half_of_the_creation_or_deletion_of_a_volume_is_mended_by_repeating_it` now audits after the first `mkdir`, and failed without the fix. `no_uneven_backup_makes_a_partition_panic_later` audits too.
