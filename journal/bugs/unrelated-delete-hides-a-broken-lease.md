# unrelated-delete-hides-a-broken-lease

**Found by** an independent test of the clients, with `strayed-leases-make-a-txn-invalid`.

**How it showed.** Another client renamed a leased file's directory, and later broke the lease. The holder was deleting trees in another volume, and its block ended as if the lease had been held throughout.
Python hid 9 broken leases of 12, and Go 6. And a client with 600 such leases put every token in each step of a transaction, which was then too large.

**Cause.** A client never learnt where another's rename had taken its file. So the lease counted as below every recursive delete for good, which [the earlier fix](own-delete-hides-a-broken-lease.md) had not changed.

**Fix.** A renewal now [says where it found the file](lease-needs-the-volume-that-it-left.md), and the client goes by that path.

**Where it stops.** See [unlocated-lease-hides-its-end](unlocated-lease-hides-its-end.md).

**Test.** The fault case of this name.
