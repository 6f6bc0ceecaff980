# failed-restores-use-up-generations

## How it showed

With credentials that may not delete, each refused restore of a damaged backup kept its generation. After 31
tries a sound backup was refused too.

## The cause

The generation was recorded before the backup was read, and given back by deleting the record. A restore that
was killed never gave it back.

## The fix

The generation is chosen first and recorded last, just before the nodes' folders are written, so nothing is
ever given back. That also covers a replay that fails and a restore that is killed. If another restore has
taken the generation meanwhile, or a later one, the restore starts again with the next. `init --restore`
writes its file first, which is safe since `restore --data` refuses a configuration without its record.

## The test

`a_restore_that_fails_uses_up_no_generation_even_if_nothing_may_be_deleted` and
`restores_that_race_get_a_generation_each` in `crates/cli/tests/data/generations.rs`. The tests' bucket now
refuses deletes.

## The cost

Of two restores at once, one replays the backup twice. `Reservation::make` must be followed by
`Reservation::record`.
