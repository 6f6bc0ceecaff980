# uneven-restore-cannot-be-listed

## How it showed

After an uneven backup and a restore, one range of a directory had no owner. `ls` gave none of the 200 names
that were never moved, and failed at its timeout.

## The cause

The restore only marked the volume as disputed. The routing table still named an owner that lacked the range,
so every page that reached it had a gap, and the client tried again for ever. Two claimants for one range can
do the same.

## The fix

The restore's first pass also collects each partition's ranges. From those, every partition of a disputed
volume works out the same table and takes its part (`namespace/claims.rs`). A range stays with the owner that
the table names if that holds it, else goes to another that does, else to the home partition, empty. A
directory that the home partition does not know to be split is whole at its entry's owner. A split directory
whose own entry was lost gets a new one, so what is left below it can be reached. The volume still refuses
transactions.

This adds two methods to `StateMachine`, `claims` and `settle_claims`. The totals that existed are hashes,
which show that partitions disagree and not about what.

## The test

In `crates/services/files/metadata/tests/namespace/one_tree/uneven.rs`:
`a_directory_is_listed_without_a_range_that_nobody_holds`, and
`every_directory_of_an_uneven_backup_can_be_listed`, which takes each partition from a random point of a
history.

## The cost

An uneven restore keeps all routing tables in memory. It names the volume, but not each range that is lost.
