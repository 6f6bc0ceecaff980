# repeated-delete-meets-its-own-lease

**Who found it.** An independent test of the clients.

**How it showed.** A recursive delete ended in doubt and had not run. Its repeat gave `lease_held` for the client's own lease.

**Cause.** The client gave up that lease, and so forgot its token, though the service still had it.

**Fix.** Go and Python keep the token until the term has run out.

**Test.** The case of this name.
