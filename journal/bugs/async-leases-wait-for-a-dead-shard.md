# async-leases-wait-for-a-dead-shard

**Who found it.** An independent test of the clients.

**How it showed.** While 130 tasks asked for leases on a dead shard, a lease or a watch on a live one took 8 s.

**Cause.** Each took a thread of the loop's own pool.

**Fix.** A lease needs a thread anyway, so it is taken and released on one of its own. Watches that are being opened and large calls still share the pool, which keeps them below a connection's limit on streams.

**Test.** The case of this name.
