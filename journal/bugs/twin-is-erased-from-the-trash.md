# twin-is-erased-from-the-trash

**Found by** an independent test of suspected faults.

**How it showed.** Both copies of a file that an uneven restore had left in two places were deleted into one trash. The second destroyed the first, which had newer data.

**Cause.** A trash files its entries by ID.

**Fix.** A restore [no longer leaves two files with one ID](uneven-restore-shares-a-version.md). For clusters that 0.2 has restored, from format 5 on the later file goes into the trash under a free number, which `trash_list` shows.
At first the earlier file was moved to that number, which [raced with its undelete](undelete-races-with-a-twin.md).

**Test.** `two_files_with_one_id_both_come_back_from_a_trash`.

**What remains.** In such a cluster, if both copies die at one position, only one's `data` is reported. That can leave contents in a store, and erases nothing.
