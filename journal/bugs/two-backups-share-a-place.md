# two-backups-share-a-place

## How it showed

Two clusters' backups began together in one place. Both exited 0, and the place restored only one of them.

## The cause

Each checked that the place was empty, and claimed nothing. The second manifest overwrote the first.

## The fix

The manifest is created with a conditional write. A request that is retried may find its own manifest, so the
contents are compared before the backup fails. The loser deletes its parts if it may. Parts are named by their
backup's ID, so the winner's are never touched.

## The test

`of_two_backups_that_begin_in_one_place_only_one_succeeds` in `crates/cli/tests/data/refusals.rs`.

## The cost

A backup needs a store with conditional writes, or a file system with hard links, as a restore's record did
already.
