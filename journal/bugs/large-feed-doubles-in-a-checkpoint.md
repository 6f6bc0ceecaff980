# large-feed-doubles-in-a-checkpoint

**Found by** an independent test of replicas.

**How it showed.** With a limit of 300 MiB and a feed of 150, a checkpoint took the replica to 599, against a bound of 428.

**Cause.** A snapshot's header, which has the feed, was encoded into one growing vector, and was read back whole.

**Fix.** The header is written through a small buffer, and its changes are read a block at a time. The bytes are the same. The peak is now 350 MiB.

**Test.** The fault case of this name, and `a_large_feed_is_written_in_small_pieces_and_read_back_whole`.

**Cost.** One more pass over the header, to find its length. A load decodes a partition's results about twice over, since it does not know where they end.
