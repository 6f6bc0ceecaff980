# restore-misses-undecided-ids

**Who found it.** An independent test of the operator's tools.

**How it showed.** Files that transactions made just after a backup had IDs below the range that the restore printed, so a store would have kept their contents for ever.

**Cause.** A transaction's IDs are its own positions. One that was undecided at the backup's slot is below the last position, and the restore aborts it.

**Fix.** The restore also prints the positions of each command that it aborts.

**Test.** The case of this name, which also demands that no live file is in a printed range.
