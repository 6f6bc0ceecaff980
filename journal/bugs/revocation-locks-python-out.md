# Under an intermediate authority, any revocation stopped Python

**How it showed.** An independent test of what the clients assume revoked a node's name in such a cluster. Every Python client then failed with
"unable to get issuer certificate".

**Cause.** Once a name is revoked, the client looks at a gateway's certificate with `ssl`, which by default wants a chain that ends in a root.

**Fix.** It sets `VERIFY_X509_PARTIAL_CHAIN`.

**Test.** The fault case of this name.

**Cost.** None.
