# dead-shard-leaves-live-leases-unheld

**Who found it.** An independent test of the clients.

**How it showed.** After a recursive delete beside a dead shard, Python's leases on the live shard were not held until their next renewals.

**Cause.** It renewed the doubted leases in turn, and gave up at the first failure.

**Fix.** A failure passes over only that volume's leases.

**Test.** The case of this name.
