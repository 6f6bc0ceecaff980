# salvage-drops-unsaved-writes

## How it showed

An independent review of the fixes to `backup --from-replicas` found it. The disk of a shard's only replica was
full, and the replica went on serving from memory. The acceptors were then lost. The backup exited 0, and had none
of the 50,000 names that had been acknowledged since the disk filled. On a sound disk, a backup lacked the writes
that the replica would have saved a moment later.

## The cause

The command looked only at what each replica had saved. A replica acknowledges a write before it saves it, since the
acceptors have it by then.

## The fix

The command notes the slot that each replica has applied, and waits until some replica of that shard has saved every
write up to there. If that takes over `--timeout`, it fails, and says not to stop the replica. `--allow-dropped` gives
the writes up, after the same wait. The slots are noted once, so the wait ends even if the log is still running.

## The test

`a_write_that_has_just_been_acknowledged_is_waited_for` in `crates/cli/tests/data/salvage.rs`, and the case of this
name in the fault suite, which fills a real disk.

## The cost

A backup from running replicas may wait for their next save. If no replica of a shard can save, it waits for
`--timeout` and then needs room on the disk, or `--allow-dropped`.
