# full-quota-shuts-its-tenant-out

**Found by** an independent test under heavy load.

**How it showed.** The quota of a directory in 8 partitions filled under 12,000 creates a second. Most creates then took 10 s and ended as `unknown`, and about 6% of the tenant's stats and deletes took over 2 s. A second tenant was never refused.

**Cause.** This is inferred. A holder cannot refuse alone, so each create becomes a transaction with a count at the home partition. Those fill the tenant's 8,192 calls at the gateway, time out, and are sent again.

**Open.** No fix has been tried. The next step is to let the home partition mark a quota as full at its holders, until one of them frees room.

**Test.** The fault case of this name is expected to fail.
