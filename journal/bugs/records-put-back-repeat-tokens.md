# records-put-back-repeat-tokens

## How it showed

An independent review of `second-restore-repeats-tokens` found three ways in which a second restore chose the
first one's generation, and exited 0. In each, the records were put back from a copy that lacked the first
restore.

1. They were a prefix in a bucket.
2. The files were put back into the folder that had held them.
3. The cluster was then backed up again, and the new backup was restored.

## The cause

A bucket's location was only its name, and a folder's said nothing of the files in it. In the third way, the new
backup's note vouched for whatever folder it was written to.

## The fix

The records have an object `anchor`, which is written once. Their location includes when the store was given it,
which an upload cannot choose. For a folder that is the file's time of creation.

A restore chooses a generation by itself only if the records are marked as complete at that location. A backup
marks them only if they are empty. A restore marks them when it is given `--generation` without `--force`, since
that is the operator's word that no later one was used. Both changes only add refusals. Since `two-places-repeat-tokens`,
the folder that was replaced also counts as out of reach, so later restores go on asking.

## The test

`records_that_were_put_back_under_the_same_name_vouch_for_nothing` and
`a_later_backup_does_not_vouch_for_records_that_were_put_back` in `crates/cli/tests/data/generations.rs`.

## The cost

Two more small objects for each cluster, and a few more requests. If a store rewrites `anchor`, the next restore
asks for `--generation`.
