# rolled-back-records-repeat-tokens

**Who found it.** It was left open by [two-places-repeat-tokens](two-places-repeat-tokens.md), with an argument that no restore could know. An independent review showed that the argument assumes too much.

**How it showed.** Every folder of records was rolled back with its file system, and the next restore took the same generation again.

**Cause.** A restore remembered nothing except beside the backups.

**Fix.** `restore --dir`, `init --restore` and `restore --data` also note the generation in their user's state folder. A restore chooses one above those notes. `restore --data` refuses a generation that its machine has noted for
another cluster, or one below a noted one. A rehearsal notes nothing. A generation that the operator gives is not held against the notes until `restore --data`.

**Options.** A floor from the clock would spend a generation every nine years even when idle, and fails while the first restored cluster still runs.

The first version wrote the note together with the records, and ignored every error. `restore-is-cut-short` showed that a restore then succeeded after a failed sync. The note now comes last, so a restore that fails earlier leaves none.

**What remains, and why it cannot be fixed.** A restore after a rollback, on machines that took part in no earlier restore. Every byte that it can read is the same as at the first restore, so it must decide alike. These are the ways out:

| Way | Why not |
| --- | --- |
| Refuse without `--generation` | It would have to refuse every first restore too. The records would then choose nothing, and every restore would rest on the operator's memory |
| Ask the earlier restored cluster | It has a new ID and new addresses. Only the lost records and its own machines knew of it |
| Ask the original cluster | A restore must work when that is gone |
| Go by the clock, or by chance | Safety may not depend on a clock, and tokens must rise. There are only 32 generations |

The first of those was later taken: see [the operator gives the generation](../the-operator-gives-the-generation.md).

**Test.** `a_generation_is_not_repeated_after_every_record_of_it_was_rolled_back`. The other tests of generations run without a state folder, so that notes cannot hide a fault in the records.

**Cost.** One small file for each restore on each machine.
