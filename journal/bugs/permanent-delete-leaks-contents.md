# A permanent delete leaked a file's contents

**What happened.** A store learned of dead files only through the volume's trash. A permanent delete passed the trash by, and so did a trash that expired or was emptied.
The change feed did not help: it names only the top of a deleted subtree, has no event for what expires, and is trimmed while a collector is away.

**The fix.** A volume now [queues each file in the step that frees its record](../collecting-dead-files.md).

**Tests.** `a_permanent_delete_reports_each_file_of_a_large_subtree_once` and its neighbours. The example store's test now deletes a subtree permanently, and lets the trash expire.
