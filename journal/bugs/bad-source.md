# bad-source

**How it showed.** One bit of a name went bad in one replica's memory, where state hashes do not see it. Its snapshots had sound checksums but
did not decode. A move of that volume killed a replica of the other shard at every restart. A new replica copied the bad checkpoint hundreds of
times, beside a sound peer.

**Cause.** A chunk that did not decode was a fatal error, and a checkpoint that arrived whole but did not load did not count against its source.

**Fix.** Both now make the replica ask the next source, as does a global state that does not decode. The partitions that came before the bad
one in a chunk stay installed, and the rest stay pending. The source is told. It encodes and decodes each of its partitions, and if one fails it
drops its state and loads its disk. If the fault has reached the disk, that load reports damage, and the replica is rebuilt from a peer. It never
repairs its disk from that memory. It reloads only once, and reports a second failure in `status`. It does not stop as diverged, since that verdict
lasts, and a bug in decoding would then stop a whole shard for good.

The test leaves out a partition if two more copies of it would not fit within the limit on the state. The other replica still moves on.

Since [altered-memory-passes-verify](altered-memory-passes-verify.md), a source audits a partition before it writes or sends it, and so usually finds such a bit first.

**Test.** Replica's `a_chunk_that_cannot_be_decoded_is_asked_of_another_replica_and_its_source_is_told`,
`a_checkpoint_that_does_not_load_is_followed_by_that_of_another_peer`, `the_test_of_memory_fails_only_if_a_snapshot_cannot_be_decoded` and
`a_source_whose_state_fails_its_test_loads_its_disk_once_and_then_says_so`.

**Cost.** One new message between replicas. A test holds up that replica's checkpoints for as long as it takes to encode and decode its state.
