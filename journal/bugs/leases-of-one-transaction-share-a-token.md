# Two leases of one transaction had the same token

**How it showed.** An independent review acquired leases on `/v/a` and `/v/d/b` in one transaction, and renamed `/v/d`. The search
for the second lease by its token then gave `/v/a`. A write that follows a lease without an ID, as Go's `If.Follow` does, is
sent to the path that the search gives. So it would change or release the wrong file.

**Cause.** A token is the commit point of its write, and all steps have the same one. The random tests put no `lease_acquire` in a transaction.

**Fix.** A second `lease_acquire` in a transaction is `invalid`.

**Options.** A step's own position cannot be its token, because a later write can overtake the transaction and take a higher one, of which
a release leaves no trace. Requiring an ID would still let one file's token pass the check on another file that takes its path.

**Test.** `a_transaction_acquires_at_most_one_lease`.

**Cost.** Several leases must be acquired one by one. A transaction may still check, renew and release any number.
