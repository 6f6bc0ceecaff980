# A damaged replica deleted the only copy of a partition that had been moved to it

**How it showed.** An independent review found it by reading. A test moved partitions to a shard, kept the log untrimmed, and damaged one file of the only replica that had them.
That replica deleted all its files as soon as it started.

**Cause.** A damaged replica emptied its folder if the acceptors still had slot 1, to rebuild its state from the log. But a moved partition arrives as a snapshot, from a shard that then drops it.
The replay would have waited for that snapshot for ever.

**Fix.** In a cluster that has had two shards and a change of membership, a damaged replica first reads the log as far as the last change. If a move to its shard ever began,
it keeps its files until a peer has answered it. Its own membership is recent enough for that, since acceptors supply slots only to nodes of their own epoch.
A peer answers only [once it has saved the moved partitions](lagging-peer-passes-for-a-copy.md). That also guards the same files when the log has been trimmed.

The first fix asked the manifest, and a second review broke it both ways. With a manifest from before the move, the files were still deleted.
With an unreadable one, the only replica of a shard to which nothing had moved waited for ever, although the log could have rebuilt it.

**Tests.** `a_damaged_replica_keeps_partitions_that_were_moved_to_it_until_a_peer_has_them` and the two tests after it, with the planted bugs `log-replaces-moved-partitions`,
`log-not-searched-for-moves` and `lacking-replica-is-a-source`.

**Cost.** A damaged replica of such a cluster reads the start of an untrimmed log twice. After a move that was cancelled or has not finished, it waits for a peer although the log would have been enough.
If it has none, an operator can move its `replica` folder aside.
