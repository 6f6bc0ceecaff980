# rehearsals-backup-stops-a-restore

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** The issue on backups: "A rehearsal uses up nothing."
- **Trigger:** a cluster restored with `--generation 0 --force` is backed up to a scratch folder, which is deleted. A restore of the REAL backup is then refused without `--generation`. By the manual it is so every time.
- **Seen:** 2 of 2.
- **Control:** no backup of the rehearsal.
- **Cause:** `Claim::places` in crates/log/backup/src/generations/mod.rs gives a forced cluster the real places too, so `mark_as_original` links the scratch folder into the real records.
- **Fix:** a forced cluster may be meant to serve, so the link has a use. A sentence in backup.md's row on rehearsals may be enough.
