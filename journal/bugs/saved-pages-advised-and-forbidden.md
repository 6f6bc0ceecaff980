# saved-pages-advised-and-forbidden

**Found by** a reading of the documents, and then shown on the real program by an independent test.

**How it showed.** The example store's `collect_slowly`, used as its README said, erased a live file's contents after an uneven restore that was followed by a plain one, or that kept its generation.

**Cause.** It kept pages of dead files as files in the cluster, and judged by the generation alone whether a page was from before a restore. The changelog had already forbidden that pattern.

**Fix.** `collect_slowly` and `renew_pages` are deleted. The example sets a floor, with which the cluster itself holds dead files back. Its collector also sends abandoned uploads to the trash, where it deleted them for good.

**Test.** `test_no_blob_is_lost_or_leaked_through_a_restore` now follows the README, with a floor and a collector that has no grace. `test_an_abandoned_upload_keeps_its_contents_while_it_is_in_the_trash` fails on the old example.
The case that showed the bug calls the deleted method, so it can no longer run.
