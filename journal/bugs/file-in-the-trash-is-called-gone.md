# file-in-the-trash-is-called-gone

**Who found it.** An independent test of rollbacks.

**How it showed.** A rollback said "gone for good" of a file that was in a deleted directory which a quota had refused, or which was above the rolled-back path. A tenant's key, which may not see dead files, got the same words.

**Cause.** Whatever had not been found was called gone, whether or not all had been read.

**Fix.** The words are chosen at the end. They say "gone" only if every directory that may have the file was read, and the dead files too. Otherwise the directories are named, with their IDs and the reason.

**Test.** `what_was_not_read_is_not_called_gone`, and the random histories, which look inside the whole trash.

**Cost.** None.
