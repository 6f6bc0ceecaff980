# rehearsals-backup-stops-a-restore

An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** The issue on backups: "A rehearsal uses up nothing."
- **Trigger:** a cluster restored with `--generation 0 --force` is backed up to a scratch folder, which is deleted. A restore of the REAL backup is then refused without `--generation`. By the manual it is so every time.
- **Seen:** 2 of 2.
- **Control:** no backup of the rehearsal.
- **Cause:** `Claim::places` in crates/log/backup/src/generations/mod.rs gives a forced cluster the real places too, so `mark_as_original` links the scratch folder into the real records.
- **Fix:** a cluster that is restored in its backup's own generation gets a mark among its places. Its backups link to the real records, but not back. A restore from such a backup must then write its record there too,
  as after any link that failed. The variant `USED=1` checks that. A forced cluster of a later generation may be meant to serve, and keeps both links.
- **Rejected:** telling a rehearsal of no real place. A restore from its backup and a real one could then have taken the same generation.
