# packing-leaks-other-tenants-paths

**Found by** a reading of the code, and shown by an independent test.

**How it showed.** With TLS, a packet to an acceptor took about 489 bytes when one tenant's write repeated another's name in the same slot, and 520 when it did not.

**Cause.** A proxy leader compressed all of a slot's records for a shard together. An archiver did the same to a whole segment, with LZ4.

**Fix.** No Zstandard frame holds two principals' bytes, and a segment is not compressed again. [The design](../compressing-tenants-apart.md) has the details and the figures.

**Test.** `no_length_shows_whether_one_tenant_has_guessed_the_path_of_another` tries each pair of ways into a slot. `a_segments_size_does_not_show_whether_a_slot_repeats_another` is for archives.

**Cost.** More bytes in the log and in archives, above all where tenants share a batcher. No format changes.
