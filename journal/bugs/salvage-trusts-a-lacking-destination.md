# A backup taken during a move could lack the volumes of an earlier move

**How it showed.** Found by reading, and shown with real processes. A replica missed one move to its shard, and had followed the log into a second without copying anything. `backup --from-replicas` copied it and exited 0,
with a backup that no restore accepts. A rebalance makes such moves one after another.

**Cause.** The destination of an unfinished move is copied to the end of its journal, since the moving volumes are not needed. The [check for missing volumes](salvage-cannot-be-restored.md) took any shard that ends after the last
change of membership to have saved every move.

**Fix.** That check also replays the destinations of an unfinished move, whether or not the backup is uneven.

**Test.** `a_backup_fails_if_its_destination_of_one_move_lacks_the_volumes_of_an_earlier_one` in `crates/cli/tests/data/earlier_log.rs`.

**Cost.** A backup from replicas during a move needs the memory and temporary disk of one shard.
