# read-passes-its-end-after-a-restore

**Who found it.** An independent test of the fixes to backups.

**How it showed.** `stream read` across a restore's gap also printed records that were appended while it ran.

**Cause.** It took the distance to the end for a count of records.

**Fix.** It keeps the first page's end.

**Test.** The case of this name in the fault suite.

**Cost.** None.
