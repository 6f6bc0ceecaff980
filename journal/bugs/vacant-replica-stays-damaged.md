# vacant-replica-stays-damaged

**How it showed.** In seed 7000350 of the simulator's `--tree`, partitions had moved to a shard and away again. One of its replicas then started on a damaged disk. It never served again, though its peer was sound. Nothing was lost, since the shard held nothing.

**Cause.** A damaged replica [keeps its files until a peer has answered it](damaged-replica-wipes-a-moved-partition.md), if anything was ever moved to its shard.
But a replica of a vacant shard never asked its peers. It starts from another shard's global state instead, and does that only when it lacks the next slot, which this one had.

**Fix.** A replica that waits for a peer's answer asks for it, whether or not its shard is vacant.

**Test.** Replica's `a_damaged_replica_of_a_shard_that_has_been_emptied_again_is_mended_beside_a_sound_peer`. The seed passed with the fix, on the commit at which it had failed.
