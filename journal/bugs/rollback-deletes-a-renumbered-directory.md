# rollback-deletes-a-renumbered-directory

**Who found it.** An independent test of the operator's tools.

**How it showed.** In a cluster from an uneven restore, a renumbered directory was moved into a path that was then rolled back. The rollback deleted it, named nothing, and exited with 0.

**Cause.** Such a restore drew directories' IDs from 2^52 up, and a rollback took any ID above the moment's last position for a newer one.

**Fix.** An ID is newer only within the moment's own generation. That also covers clusters that have been restored already.

**Test.** `an_older_directory_that_a_restore_has_renumbered_is_not_taken_for_a_newer_one`.

**Cost.** None.
