# undelete-races-with-a-twin

**Found by** a review of the fix of [mkdir-parents-locks-the-volume](mkdir-parents-locks-the-volume.md). Nobody has shown it on real processes.

**How it showed.** An uneven restore by 0.2.0 can leave two files with one ID. In a test of the state machine, one was deleted between the votes on the other's undelete and its commit.
The trash then had another file than the one that they had voted on, and the participants ended the undelete with different results.

**Cause.** A delete [moved the earlier twin to a free number](twin-is-erased-from-the-trash.md), and took its place. It does not lock that place, since its command does not show the ID.

**Fix.** The later twin takes the free number, so a delete changes no entry that an undelete can bring back. An earlier twin that has expired is freed instead, which needs no lock.
So a number from `trash_list` also names the same file for as long as that is kept.

The other way was to have an undelete lock its volume again. Every undelete that waits for a shard would then hold up its whole volume, in every cluster.

**Tests.** `a_file_that_is_deleted_during_the_undelete_of_its_twin_stays_in_the_trash` failed before the fix. `a_file_is_filed_under_its_own_id_if_its_twin_has_expired` guards the other branch.

**Cost.** While both twins are in the trash, an `undelete` of their ID brings back the one that was deleted first.
