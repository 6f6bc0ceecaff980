# rollback-copies-a-moved-directory

**Who found it.** An independent test of rollbacks.

**How it showed.** A link or an empty directory that had been moved out of the rolled-back path was made again, without its quota, with status 0.

**Cause.** The rollback read only its own path, so it could not tell "elsewhere" from "gone".

**Fix.** Before it makes a directory or a link again, it scans the volume once. An entry that it finds is left, and named with its present path. One that has gone to another volume is still made again.

**Test.** `a_directory_or_a_link_that_was_moved_out_is_named_and_not_made_again`.

**Cost.** One scan of the volume, if a directory or a link is missing and the path is not the volume itself.
