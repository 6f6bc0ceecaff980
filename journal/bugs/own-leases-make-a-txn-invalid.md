# own-leases-make-a-txn-invalid

It has the cause, the fix and the tests of [own-delete-hides-a-broken-lease](own-delete-hides-a-broken-lease.md).
