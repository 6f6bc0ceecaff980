# uneven-restore-drops-the-only-copy

**Found by** an independent test of the fix of [uneven-restore-shares-a-version](uneven-restore-shares-a-version.md), which caused it. No release had it.

**How it showed.** A file was in a trash, and also in a part of a volume that had since been deleted. The restore dropped both copies. Another file lost its ID and was called an older copy, though its newer one had been dropped.

**Cause.** The original of a file is chosen before the claims are settled, and settling drops the parts that no request can reach.

**Fix.** Every such part is in a disputed volume or trash. A copy there is now never the original. If a file has only such copies, all stay as they are. Listing the IDs after the settling would take a third replay of the backup,
and a disputed volume can still hold entries that no route reaches.

**Tests.** The last two in `one_tree/uneven.rs`. The random test had missed it, since it asked that nothing be there twice, and not that nothing go missing. Every restore in those tests now checks that too.

**Cost.** A newer copy in a disputed volume gets the new ID. Copies that are all in disputed volumes keep one ID.
