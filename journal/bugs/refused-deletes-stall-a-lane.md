# refused-deletes-stall-a-lane

**Found by** an independent test of the namespace. The fix of [lease-outlives-its-file](lease-outlives-its-file.md) caused it.

**How it showed.** A refused recursive delete above 300,000 leases took its lane 125 to 160 ms. 64 clients that each tried three times made another tenant wait 7 to 9 s.

**Cause.** `Store::grants_below` copies the name of every leased file, and the delete is charged as one small write.

**Open.** The work should be charged, and a sole participant could stop at the first live lease. The fault case of this name shows it.
