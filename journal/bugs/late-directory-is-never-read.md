# late-directory-is-never-read

**Who found it.** An independent test of rollbacks.

**How it showed.** A deleted directory fitted under a quota only after the rollback's own deletes. The rollback exited with 0 while newer files were in it, or called files gone that were in place.

**Cause.** Directories were opened and read once, before the first pass. A later pass undeleted the directory as it would a file, and took it for empty.

**Fix.** Only `Run::open` undeletes a directory, and it reads it at once. Each pass begins with that.

**Test.** `a_directory_that_fits_only_after_the_deletes_is_read_and_needs_no_spare_name`, and the random histories.

**Cost.** None.
