# The widest transaction never ran while its tenant was busy

**How it showed.** An independent review of [wide-transactions](wide-transactions.md) logged a transaction with 480 participants on a shard
of 64 MiB, while one with 10 participants of the same tenant was undecided. It was refused, though the shard had room. So a directory with many holders
could not be renamed for as long as its tenant kept any other wide transaction in flight.

**Cause.** A transaction that is too large for the pool can run only in the one place beside it. That place was given only to a tenant that held nothing
in the pool.

**Fix.** A transaction may have the place if it is larger than each that its tenant has in the pool. The bound is the same: the pool, and one transaction.

A first fix gave the place only to a transaction that even an empty pool could not take. A second review showed that one just under that size still starved:
with 240 participants it was refused beside a single one with 30, and narrower ones always got in before it.

**Tests.** `a_transaction_that_can_never_fit_in_the_pool_runs_beside_others_of_its_tenant`, `a_transaction_of_any_width_runs_beside_narrower_ones_of_its_tenant`, and
`a_tenant_that_has_filled_its_share_with_like_transactions_leaves_the_place_beside_the_pool`.

**Cost.** A transaction that does not fit in the pool, while the place is free, is compared with the entries of the ledger. No format changes.
The place is not reserved: when several tenants want it, the first in the log after it is freed gets it.
