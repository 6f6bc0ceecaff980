# lost-shard-blocks-a-salvage

**Found by** an independent test of the operator's tools.

**How it showed.** The acceptors and every replica of one shard were lost. No command could copy the other shards.

**Cause.** The salvage and the restore each demanded every shard of the placement.

**Fix.** An uneven backup already copes with a shard that ends early. A lost shard now ends at slot 0. The operator must name all its replicas in `--without`, and give `--uneven --allow-dropped`.
The restore shows an empty copy of each of its partitions to the repairs, so that a lost catalogue of volumes is made again.

**What is not saved.** The parts of a split volume whose home was lost are dropped, as they are if a home ends before its volume was made.

**Test.** The case of this name, which loses either shard. The random uneven backups of the namespace now also put partitions back to their start.

**Cost.** Release 0.2.0 refuses such a backup, as lacking a shard.
