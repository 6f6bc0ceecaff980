# The widest transaction never ran while its tenant was busy

**How it showed.** An independent review of [wide-transactions](wide-transactions.md) logged a transaction with 480 participants on a shard
of 64 MiB, while one with 10 participants of the same tenant was undecided. It was refused, though the shard had room. So a directory with many holders
could not be renamed for as long as its tenant kept any other wide transaction in flight.

**Cause.** A transaction that is too large for the pool can run only in the one place beside it. That place was given only to a tenant that held nothing
in the pool.

**Fix.** A transaction that even an empty pool could not take may have the place whatever its tenant holds. The bound is the same: the pool, and one transaction.

**Test.** `a_transaction_that_can_never_fit_in_the_pool_runs_beside_others_of_its_tenant`.

**Cost.** None was measured. No format changes.
