# A backup from replicas left out writes to a volume that was moving

**How it showed.** An independent review found it by reading, and the check of the promises then showed it on real processes. The destination of a move was cut off just before the move ended, while the source still acknowledged writes.
`backup --from-replicas --uneven` took the volume from the destination and exited 0, although the source's journal had the later writes. The reverse happened if the source ended first during an unfinished move.
That needed no `--uneven` if the destination held nothing else.

**Cause.** The [check for later writes](salvage-drops-later-writes.md) compared each replica only with the copy of its own shard, and passed over shards that hold no partitions.

**Fix.** For each shard that is copied, the command now also reads the journals of all other shards, vacant ones too, from that shard's last slot on. It reads up to the last change of placement, or to the end for a shard that follows
its partitions. It fails without `--allow-dropped` if a record there is for one of those partitions, or if a replica has been through those slots and its journal does not show them.

Two ways to keep the writes were considered, and neither is sound in general. The source cannot supply the volume, since it writes a checkpoint without it as soon as the move ends. Its journal cannot continue the destination's either.
It lacks the destination's own records, so a transaction between the moved volume and another of that shard would have half its records, and later writes could get other results than were acknowledged.
A replica of the destination that goes further does keep them, and the error says so.

**Tests.** `a_destination_that_ends_before_its_move_did_costs_writes_only_by_consent` in `crates/cli/tests/data/earlier_log.rs`, and the tests of moves in `crates/log/backup/src/salvage/tests.rs`. The planted bug is `moved-writes-are-dropped`.

Two tests in `earlier_log.rs` changed, since the new refusal may come first. `a_backup_fails_if_its_only_replica_of_a_shard_has_missed_a_move` gives `--allow-dropped`, and `a_move_that_was_under_way_is_abandoned` waits until the source
has the slot of the destination's checkpoint. Their assertions are the same.

**Cost.** Such a backup needs `--allow-dropped`, even if slots that no journal shows had no writes.
