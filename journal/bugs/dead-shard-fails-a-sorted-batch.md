# dead-shard-fails-a-sorted-batch

**Found by** an independent test of the clients, as a variant of [dead-shard-fails-a-whole-batch](dead-shard-fails-a-whole-batch.md).

**How it showed.** A Python batch began with 1,100 calls for a dead shard. None of the 500 later ones for a live shard was sent.

**Cause.** The batch judged the whole cluster by its first 1,024 calls.

**Fix.** When those get no answer, it reorders the rest so that each 1,024 are an even sample, and goes on. A worker whose next call also meets silence stops, and only calls that no worker takes are failed unsent.
Interleaving every batch from its start would cost no time, but would break programs that put their directories first and happen to work.

**Test.** The case of this name.

**Cost.** In a whole outage, a batch of over 1,024 calls takes two timeouts and not one.
