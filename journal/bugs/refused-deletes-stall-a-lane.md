# refused-deletes-stall-a-lane

**Found by** an independent test of the namespace. The fix of [lease-outlives-its-file](lease-outlives-its-file.md) caused it.

**How it showed.** A refused recursive delete above 300,000 leases took its lane 125 to 160 ms. 64 clients that each tried three times made another tenant wait 7 to 9 s.

**Cause.** `Store::grants_below` copies the name of every leased file, and the delete is charged as one small write.

**Fix.** Each holder stops at the first live lease that the delete may not end, and reads its index from the newest lease. If that lease has run out by the commit point, the delete is redirected as busy, and is sent again.

Leases that have run out, or are elsewhere, must still be passed. A partition alone passes 256 entries, and then asks for a transaction, whose vote is charged 400 ns for each.

**Tests.** The last three tests in `one_tree/leased_subtrees.rs`. They count the work. The fault case of this name times another tenant's writes.

**Cost.** A delete into the trash takes two more trips if the home partition has over 256 leases, and the subtree over 256 entries. Ending the leases of a subtree that enters or leaves a trash is not charged.
