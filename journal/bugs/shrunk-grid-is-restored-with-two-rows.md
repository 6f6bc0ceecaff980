# shrunk-grid-is-restored-with-two-rows

**Who found it.** An independent test of the operator's tools.

**How it showed.** A backup that was taken while the healer had shrunk the grid restored as a grid of two rows, which one fault stops. Restores also forgot `--copies` and `healing off`.

**Cause.** The manifest stores a membership in the layout of format 2, which lacks `healing` and `copies`.

**Fix.** `healing` is stored beside the manifest, with its own checksum, since release 0.2.0 would take a new field inside it for damage. `copies` comes from the stored configuration, so older backups have it too. It carries over if the write quorum and the number of replicas do.

**Test.** `a_restore_gives_back_the_full_grid_the_copies_and_the_healing`.

**Cost.** None. A backup that release 0.2.0 took of a shrunk grid still needs `--grid`.
