# large-txn-is-overloaded-for-ever

**Found by** an independent test on 150 shards.

**How it showed.** A `txn` of 61 KB that renamed a directory on 150 shards always gave `overloaded`, on an idle cluster.

**Cause.** A batch has one copy of an addressed record for each shard, and a batcher refused one whose copies passed 8 MiB.

| Option | |
| --- | --- |
| State the limit, and answer `invalid` | Clients could then tell how many shards there are |
| Broadcast the record, as a wide message was | A broadcast has no responder for each shard, no epoch and another position, and transactions rely on all three |
| Broadcast only its body (chosen) | Each shard still gets its own small copy, which names a range of the batch's `Broadcast::Bodies`. Only decoding changes |

**Fix.** From format 7, `BatchBuilder` does that for any addressed record whose copies would not fit: commands, logged reads, votes and messages. A proxy builds a sidecar's bodies again with the rest of its batch.

**What remains.** A shard still refuses a command whose bytes times its participants there pass 32 MiB. For a full `txn` that takes over 370 holders on one shard. [The limits](../../docs/limits.md#split-volumes) say so.

**Tests.** `from_format_7_a_body_whose_copies_would_not_fit_is_logged_once`, `a_transaction_whose_body_is_broadcast_passes_from_format_7_on`, and `a_large_transaction_and_its_large_votes_reach_many_shards`.

**Cost.** Such a body also goes to the shards that take no part. The acceptors store it once.
