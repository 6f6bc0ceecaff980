# A damaged replica deleted the only copy of a partition that had been moved to it

**How it showed.** An independent review found it by reading. A test moved partitions to a shard, kept the log untrimmed, and damaged one file of the only replica that had them.
That replica deleted all its files as soon as it started.

**Cause.** A damaged replica emptied its folder if the acceptors still had slot 1, to rebuild its state from the log. But a moved partition arrives as a snapshot, from a shard that then drops it.
The replay would have waited for that snapshot for ever.

**Fix.** If its manifest shows a move to its shard, the replica keeps its files until a peer has answered it. If the manifest cannot tell, it does so in any cluster that has had two shards and a change of membership.
A peer that is itself waiting for moved partitions no longer answers a replica that has no state. That also guards the same files when the log has been trimmed.

**Test.** `a_damaged_replica_keeps_partitions_that_were_moved_to_it_until_a_peer_has_them`, with the planted bugs `log-replaces-moved-partitions` and `lacking-replica-is-a-source`.

**Cost.** Such a replica waits for a peer even where the log would have been enough, as after a move that was cancelled. If it has none, an operator can move its `replica` folder aside.
