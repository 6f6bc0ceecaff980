# data-is-readable-by-every-user

## How it showed

With TLS on and a umask of 022, a local user with no key read a tenant's file names from the acceptors'
folders, the replicas' and a backup.

## The cause

Folders were made with the default mode.

## The fix

Every folder that gridlog makes for data or a backup has mode 700, and a node's log has mode 600. A folder
that the operator made keeps its mode, but the votes, the checkpoints and a backup's parts lie in folders
below it that gridlog makes. The systemd units set `UMask` and `StateDirectoryMode`.

## The test

`data_logs_and_backups_are_for_their_owner_alone` in `crates/cli/tests/commands/up.rs`.

## The cost

Another user can restore a backup only after its owner or mode has been changed.
