# write-after-an-undelete-is-overwritten

**Who found it.** An independent test of rollbacks.

**How it showed.** A tenant wrote to a file that a rollback had just taken from the trash. The rollback overwrote that write, named nothing, and exited with 0.

**Cause.** If an undelete answered another version than the past's, the rollback read the entry, and took the version of that read as its next guard.

**Fix.** A guard is never refreshed. It is the version first read, or the one that the rollback's own write answered.

**Test.** `a_write_just_after_an_undelete_stays`, and `no_write_that_comes_between_two_requests_is_lost`.

**Cost.** None.
