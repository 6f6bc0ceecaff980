# One tenant could keep another's widest transactions from ever running

**How it showed.** By reading, and then in a test. Two tenants sent transactions that were too large for a shard's [pool](wide-transactions.md), as the rename of a widely spread
directory can be. One sent its next as soon as the last had ended. The other was refused every time.

**Cause.** One such transaction may be undecided beside the pool. That place went to whoever asked first, and a refusal left no trace.

**Fix.** The place remembers the tenants that were refused because of another, for a second and as long again as its last holder stayed. While one of them ranks higher than a tenant that asks, the place
is kept free. The ranking is a hash of the tenant and of log time, and changes every 2 s. Every second ranking reverses the one before, so of two tenants each is first within 4 s. Of more, each is first equally often.

A queue would not do. A transaction needs the place on each of its shards, whose queues could have two tenants in opposite orders for ever. The ranking is the same on all shards, and follows from the log alone.

**Tests.** `a_tenant_that_always_asks_first_does_not_keep_the_place_beside_the_pool_from_another`, `the_place_beside_the_pool_is_not_kept_for_a_tenant_that_has_stopped_asking`, and
the planted bug `oversize-place-to-the-quickest`.

**Cost.** After two tenants have competed, the place may stay free for about a second. The ledger has two more fields. A journal of format 2 is replayed without the ledger, as before.
