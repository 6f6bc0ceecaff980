# salvage-cannot-be-restored

## How it showed

`backup --from-replicas --uneven` exited 0 with a backup that no restore accepts, if the only running replica
of a shard had missed a move of volumes to it. The documents admitted this.

## The cause

Only a replay shows which partitions a replica's files hold, and only the restore replayed them.

## The fix

After an uneven backup the command replays each shard that ends before the last change of membership, and
applies the restore's own check. A shard that ends later has saved every move,
[unless another is under way](salvage-trusts-a-lacking-destination.md). The command cannot
replay a state machine that it was not built with, so for those it warns, and `check_volumes` is public.

## The test

`a_backup_fails_if_its_only_replica_of_a_shard_has_missed_a_move` in `crates/cli/tests/data/earlier_log.rs`.

## The cost

Such a backup needs the memory and temporary disk of one shard.
