# second-import-reads-the-feed-only-once

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** An import was killed and run again. While the second run was on its way, the tenant renamed 88 files of the first run's unanswered commands. All were made again with the same data.

**Cause.** The change feed was read once, when the volume was opened. A file that had not left by then was sent, in the belief that the service would skip it.

**Fix.** Each batch is judged just before it is sent. A file of an unanswered command is first looked for in the tree. If it is there, it is noted as made and never sent. If it is not, the feed is read up to now, and the file is sent only if nothing has left its path. In that order no rename can slip between the two.

**Test.** The fault case of this name.
