# restart-spoils-the-common-slot

**How it showed.** `replicas_give_a_backup_at_new_addresses` failed in about one run of twenty on a busy machine. All nodes were killed, the replicas alone were started, and `backup --from-replicas` found no slot that the shards had in common.

**Cause.** In the folders of a failed run, shard 0 ended at slot 174 and shard 1 at 175, and their checkpoints had been of slots 20 to 35. So slot 174 would have done. But a checkpoint was due after the load, and each replica wrote one a quarter of a second later,
at its own last slot. A checkpoint cannot be wound back. The test usually passed because the backup came first, or because both shards ended at one slot.

So the manual's own step, to start every replica, could leave only an uneven backup, for good. A large cluster is more exposed than the test: its shards seldom end at one slot, a checkpoint or a busy partition's snapshot is often due, and the backup waits for the slowest load.

**Fix.** After a load, a replica begins no routine checkpoint, and saves no busy partition, until it has applied another slot. Even an idle cluster writes slots, so that costs a live one nothing.
A repair, a disk that is filling, a gap in the journal and a finished move still get their checkpoints at once.

**Test.** The replica's `a_restart_writes_no_snapshot_or_manifest_until_the_log_goes_on`. The planted bug `checkpoint-before-the-log-goes-on` takes the fix out. The test that failed is unchanged. With the backup delayed by a second, it failed 3 of 24 runs before the fix, and none of 24 after.

**What remains.** A checkpoint that is written before the replica stops, or while it runs on without acceptors, can still be later than another shard's end. A replica that fetches slots from a peer may write one too, so only the furthest replica of a shard is sure to keep the common slot.

**Open.** The case of this name shows what remains. No fix for it has been built. These were considered:

- Keeping the previous checkpoint doubles the snapshots' space, and one is not enough while another shard lags.
- A file could be installed only once every shard has saved its slot. A replica does not learn that, so it takes a new message, and a rule for when a dead shard may no longer hold checkpoints up.
- Installing each file a second after it was cloned would cover a healthy cluster with no message. It needs several drafts at once, in the order that the checkpoint's invariant demands.
