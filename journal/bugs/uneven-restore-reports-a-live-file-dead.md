# uneven-restore-reports-a-live-file-dead

**Found by** an independent test of the operator's tools.

**How it showed.** Half a delete left a file both in the tree and in the trash. When the trash's copy expired, the collector was told to erase the live file's contents.

**Cause.** The repair closed the queues, but left the trash and the subtrees that were being freed to fill new ones.

**Fix.** The restore [finds every ID that it has twice](uneven-restore-shares-a-version.md), and drops a file's copy in a trash. Subtrees that are being freed are cut from their queues.
Marking the whole trash as unreported would have left the contents of its other files in the store for ever.

**Tests.** `a_file_whose_move_to_the_trash_is_half_done_is_not_reported_dead`, and [the random test](uneven-restore-panics-on-a-trash.md).

**Cost.** If the file was changed between the shorter shard's end and its delete, that change goes with the trash's copy.
