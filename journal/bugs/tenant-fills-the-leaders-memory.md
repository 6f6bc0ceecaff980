# A tenant made the leader use gigabytes

**How it showed.** A tenant with 3 MB of data nested split directories with 61 renames. The leader grew from 25 MiB to 2,400 MiB.

**Cause.** Every second the planner read every volume's whole routing table and every holder's holdings, and kept each path about six times.
Renames can give a split directory a path of 512 KB. Even 32,768 legal paths take 128 MiB for each copy, in each volume.

**Fix.** The scan has a budget (`crates/services/files/planner/src/scan.rs`), which counts the copies in the view and in the jobs that are running.

- It skips what lies beyond the reach of any path. No command can name such a directory, so it and those above it stay split until a rename brings it back.
- One volume may take 28 MiB, which holds a full table with paths of about 85 bytes. A larger table is read in windows, one in each round, and a job
  works within its window. A directory is merged only if all that is below it has been seen.
- All volumes together may take 48 MiB. One that does not fit is read first in the next round.
- Holdings are read a page at a time, and only their figures are kept.
- The history keeps hashes in place of paths, and at most 131,072 of them for splits. A split that it has no room for may be merged at once.

Rows named by IDs would be smaller, but would still need a budget for the sum, and every decision of the planner compares paths.

**Tests.** `crates/services/files/planner/tests/planner/memory.rs`, and the case of the same name.

**Cost.** A holder of a volume with several split directories is asked twice in each round. While a table is read in windows, `status`
counts only the split directories of the latest one, and a cut is planned from one window at a time. No format has changed.
