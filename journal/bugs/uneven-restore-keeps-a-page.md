# uneven-restore-keeps-a-page

**Who found it.** An independent test of the fixes to backups.

**How it showed.** An uneven salvage ended the files' shard before a delete, and the pages' shard after it. The example store then erased the live file's contents.

**Cause.** The [new advice](saved-pages-erase-restored-files.md) assumed that both volumes are restored at one slot.

**Fix.** The manual says to drop all saved pages after an uneven restore. The example does so unasked after any restore, by the generation of each page's ID. `renew_pages` keeps them after an even one. So a forgotten step leaks contents, and loses none.

**Test.** `test_no_blob_is_lost_or_leaked_through_a_restore`, without the renewal.

**Cost.** After an uneven restore, the contents that were waiting stay in the store.
