# stalled-source

**How it showed.** The disk of one replica stopped completing syncs, and a volume was moved off its shard. The replica that asked it for the
volume waited for as long as the stall lasted, and served nothing, though two healthy sources were there.

**Cause.** A chunk is built on the checkpointer's thread, which was waiting for the disk. The source went on saying that it was building, and
the destination took that for progress.

**Fix.** Only a new byte is progress. After 4.5 s without one the destination asks the next source, and the limit doubles after each round of
the sources, up to three times. It also looks again at what it needs when the membership changes, since its own peers may have the volume by then.

A large volume may rightly take longer than any limit to build, so the first source is not given up. All are asked under one order, each announces
its chunk when it is built, and the first to do so is read. A source that is asked again does not build a second chunk.

The first version kept a chunk that had begun to arrive from a sole source for ever, even after that source had been removed. The simulator found
that (`--tree`, 1 seed in 3,000). A source that stalls after a change of membership is now always given up.

**Test.** `a_replica_whose_only_source_dies_in_a_chunk_turns_to_its_peer_once_the_move_has_ended`,
`a_move_turns_to_another_source_when_the_disk_of_the_first_hangs` and
`a_chunk_that_is_slow_to_build_is_used_though_another_source_has_been_asked_meanwhile` in `slow_copies.rs`, and the fault suite's case of this name.

**Cost.** A chunk that takes over 4.5 s to build may be built by several sources. Each still has at most two at once.
