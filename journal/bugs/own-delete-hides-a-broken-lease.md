# own-delete-hides-a-broken-lease

**Who found it.** An independent test of the clients, with `own-leases-make-a-txn-invalid` and `failed-delete-loses-unrelated-leases`.

**How it showed.** Another client broke a lease. Its holder then deleted an unrelated tree with `break_leases`, and its block ended as if the lease had been held throughout. If such a delete ended in doubt, the client
gave up every lease that it had. And after `lease_held`, a client with 700 leases put them all in each step of a transaction, which was then too large.

**Cause.** [An earlier fix](lease-outlives-its-own-clients-delete.md) counted every lease as below such a delete. Any of them that was gone afterwards passed for having been ended by it.

**Fix.** The client asks and no longer guesses. Before a recursive delete it renews the leases that may be below it, and it renews all if the delete breaks leases or one has stopped it. That shows which have
ended already, and which have left their paths. A lease that cannot be reached counts as having left its path.

**Test.** Five cases in `clients/cases/calls.json`, from "breaking leases ends its own that has come below unnoticed" on.

**Cost.** One more renewal for each lease below a recursive delete, and a renewal of all the client's leases when another's stops one.
