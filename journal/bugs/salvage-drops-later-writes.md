# salvage-drops-later-writes

## How it showed

Found by reading. One shard's replicas stopped early, and the other shard went on taking writes. `backup
--from-replicas` copied both up to the earlier slot and exited 0, with one line that gave the other shard's
last slot. The same happened within a shard, if the up-to-date replica had stopped during a checkpoint and an
old one had not.

## The cause

The command took the last slot that all shards have, however far back that was. Since shards nearly always end
a few idle slots apart, its remark did not tell a harmless case from the loss of hours.

## The fix

Before it copies, the command reads each replica's journal beyond the chosen slot. It fails if a slot there
has a command for that shard, if the journal no longer shows those slots, or if the replica has snapshots that
are ahead of both its journal and the copy. `--uneven` keeps those writes, and `--allow-dropped` gives them
up.

## The test

`a_shard_that_is_behind_costs_the_others_their_writes_only_by_consent` in `crates/cli/tests/data/salvage.rs`.
`later_slots_without_writes_need_no_consent` is its control.

## The cost

After a crash under load, a cluster of several shards usually needs one of the two flags.
