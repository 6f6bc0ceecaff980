# unreadable-files-start-slowly

**How it showed.** A node whose files were nearly all unreadable took a minute or more to start. A replica with 124 bad bundles did not serve within 30 s, beside two sound peers.

**Cause.** Each read that fails is [tried again for two seconds](unreadable-sector.md), in case the fault passes. Every file had that wait to itself.

**Fix.** The files of one folder share 10 s of such pauses in each minute. Beyond that, a read is still tried as often, but without a pause. The limit is in the real file system, so it holds for votes, journals and snapshots alike.

**Test.** The fault suite's `unreadable-files-start-slowly`, and `the_files_of_a_folder_wait_ten_seconds_in_a_minute_however_many_threads_read_them`.

**Cost.** An outage of reads that lasts over 10 s used to be waited out if the node had enough files. It now counts as damage, as it always did with few files.
