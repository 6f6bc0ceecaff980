# hung-disk-blocks-every-move

**Found by** an independent test of replicas.

**How it showed.** The disk of one replica of three hung. `shard drain` waited for its whole timeout, and failed without naming the replica.

**Cause.** A plan waited for fresh weights from every serving replica. One whose disk hangs serves on from memory, but weighs on the thread that waits for the disk.

**Fix.** A replica whose disk `health` would call stalled is left out of the weights, unless its shard has no other. A move does not give it the 20 s for stragglers either. The error names those that
did not weigh.

**Test.** The fault case of this name.

**Cost.** None.
