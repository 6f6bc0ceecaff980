# A damaged replica gave up its files for a peer that lacked what was in them

**How it showed.** An independent review suspected it by reading, and tests then showed four ways. In each, a replica that could not load its files deleted them or wrote over them, although they were the only copy of something.

- Its peer had been cut off from the log before a move to their shard began, or before it ended.
- Its peer had the moved partitions only in memory.
- With no move at all, its peer had been cut off, and the log had been trimmed past that peer since.
- The same peers also served a replica that had lost its manifest or the middle of its journal, and had loaded what came before.

**Cause.** Any answer from a peer counted as proof of a copy. A peer answered if it had caught up once since it started, and did not know of anything that it lacked. One that is cut off knows of nothing.

**Fix.** The replica with the bad files now says what it needs, in the new question `Rebuild`, and a peer answers only if its own durable slot has reached that. The slot is the one up to which the log is trimmed.
If a partition may have been moved to the shard, it is at least the slot of the last change of membership. A durable slot never passes the start of a move before the moved partitions are in a checkpoint, and the leader
ends a move on the same evidence. A replica that has loaded part of its files asks for no more than its disk once had. This replaces the [earlier check](damaged-replica-wipes-a-moved-partition.md) at the peer.

**Tests.** `a_peer_that_has_not_applied_a_move_is_no_copy_of_what_was_moved` and the four tests after it in `crates/log/replica/tests/replica/bad_files.rs`, with the planted bugs `lacking-replica-is-a-source` and `lagging-replica-is-a-source`.

**Cost.** One more question in wire version 6. In a cluster that has had several shards, a damaged replica waits until a peer has saved the last change of membership. During a move to its shard, that is when the peer has saved
the moving partitions, or the move has been cancelled. A replica with an empty folder waits for none of this.

## The trim point could be of any age

**Who found it.** An independent test of the known issues.

**How it showed.** A replica restarted with a damaged snapshot while the log was waiting for a peer that was cut off. The log was then trimmed far past that peer. When the two met, the damaged replica gave up its files, and an acknowledged file was no longer in its folder.

**Cause.** The replica asks a read quorum for the trim point, but only once. We had suspected a lagging acceptor instead, which does no harm.

**Fix.** The peer must have saved every slot that was known to be chosen when the replica found the log trimmed. The files were written before that, so it no longer matters how far the log is trimmed later.
Asking for the trim point again would only have narrowed the window. Keeping the old files beside the copy would need room for both, and would add nothing once a peer has all that they held.

**Test.** `a_peer_that_is_behind_is_no_copy_though_the_log_passes_it_only_later`.

**Cost.** A damaged replica waits for its peer's next save. If every peer's disk is full or hung, it waits until one can save again. No message changes.

**What is left.** If a replica's only news of the log is from a leader that has been cut off for a while, it may ask for less than its files held. It never asks for less than a read quorum had trimmed.
