# txn-fails-on-many-shards

**Found by** an independent test of the state machine.

**How it showed.** A `txn` that renamed 64 files with full attributes into a directory on 19 shards never succeeded, and held their locks for a second at each attempt.

**Cause.** A replica left out a vote whose copies, one for each shard, passed 8 MiB. The transaction then timed out.

**Fix and tests.** Those of [large-txn-is-overloaded-for-ever](large-txn-is-overloaded-for-ever.md): from format 7, the vote's body is logged once.
