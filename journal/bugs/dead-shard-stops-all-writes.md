# dead-shard-stops-all-writes

**Found by** a reading of the manual.

**How it showed.** With every replica of one shard down, writes to the other shards go on only until the acceptors' logs are full. The guarantees say that a dead shard stops only its own requests.

**Cause.** The slots of all shards share the acceptors' files, and a slot is trimmed only once every shard has saved it. [one-replica-down-stops-writes](one-replica-down-stops-writes.md) says why trimming without those copies is unsafe.

**Open.** No fix has been tried. The next step is to have the acceptors keep only the dead shard's part of each slot, which would delay the stop and not end it.

**Test.** The fault case of this name is expected to fail.
