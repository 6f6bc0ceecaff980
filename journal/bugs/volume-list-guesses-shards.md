# volume-list-guesses-shards

## How it showed

Found by reading. While a volume's home shard was down, `gridlog volume list` showed the volume as if it were
whole and on that shard alone, and exited 0.

## The cause

Only the home partition knows the other holders, and the command did not say that it had not asked.

## The fix

It still prints the table, and then names those volumes and exits 1.

## The test

`a_list_of_volumes_fails_if_it_cannot_locate_one` in `crates/cli/tests/data/refusals.rs`.

## The cost

None.
