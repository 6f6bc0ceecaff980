# full-replica-blocks-its-peer

**How it showed.** One replica of three had a disk that was too small for its shard. A move of an empty volume to that shard had
not finished after 45 s, and no shard's log was trimmed. Killing the full replica let it finish.

**Cause.** The full replica kept trying to copy a peer, and each attempt renewed a hold on that peer's snapshots. A held replica
did not start the checkpoint that a move needs, and called nothing durable until it had.

**Fix.** The checkpoint after a shard has gained or lost partitions is urgent, until its manifest is written, so no hold delays
it. A copy that is overtaken finds its files replaced and asks again, as with any urgent checkpoint. Other holds are unchanged, so
a long copy or backup still finishes.

**Test.** Replica `a_peer_that_copies_for_ever_does_not_hold_up_the_checkpoint_after_a_move`, and the fault suite's case of this
name.

**Cost.** A copy or a backup that is under way during a move may have to fetch files again. The full replica
[tries again](shrunk-bundle-frees-nothing.md) every eight seconds.
