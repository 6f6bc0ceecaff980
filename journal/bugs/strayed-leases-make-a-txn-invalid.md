# strayed-leases-make-a-txn-invalid

It has the finder, the cause and the fix of [unrelated-delete-hides-a-broken-lease](unrelated-delete-hides-a-broken-lease.md). The fault case of this name shows it.
