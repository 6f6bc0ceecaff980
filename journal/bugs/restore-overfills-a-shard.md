# restore-overfills-a-shard

## How it showed

Two shards held 28.6 MiB each at a limit of 40, after a rebalance. A restore with the same layout put 57.2 MiB
on one of them, and every volume then refused writes.

## The cause

A restore kept only the number of shards, and dealt the partitions by their hashes.

## The fix

With as many shards as before, the new cluster takes over the backup's map, with the shards numbered from 0.
With another number, the partitions that have checkpoint files of their own are spread by the sizes of those
files. Both follow from the manifest alone, as they must, since the map is in the configuration before any
host replays the backup. With another number of shards, data that is only in the journal is not weighed.

## The test

`a_restore_with_as_many_shards_keeps_the_balance` and
`a_restore_with_more_shards_parts_large_volumes_that_would_be_dealt_to_one` in
`crates/cli/tests/data/backup.rs`.

## The cost

`cluster.toml` has a new optional key, `spread`. Files without it mean what they did.
