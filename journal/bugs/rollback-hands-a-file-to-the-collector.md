# rollback-hands-a-file-to-the-collector

**Who found it.** An independent test of rollbacks.

**How it showed.** A file whose upload was under way at the moment was moved back into the directory of uploads. The example store's collector deleted it there for good, so no undo could return it. A rollback of a directory left such a file behind, and exited with 1 for ever.

**Cause.** A file counted as newer by its ID, which an upload gets long before its name.

**Fix.** A file that was leased at the moment, and has left its directory, is never moved back. If it has an old file's name it is replaced into the trash as any successor is, and its ID is printed. Otherwise it stays, and is named. [The planner's rules](../rollback-rules.md#uploads) has the alternatives.

**Test.** `an_upload_that_was_under_way_goes_to_the_trash_and_not_back_to_its_collector`, `a_log_that_was_open_is_moved_back_or_left_but_not_deleted`, and the random histories.

**Cost.** A leased file that was no upload, and was moved to another directory, must be moved back by hand. An upload that had no lease yet at the moment looks like any other moved file, so a store must still not delete uploads permanently.
