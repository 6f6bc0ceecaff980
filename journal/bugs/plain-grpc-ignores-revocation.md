# plain-grpc-ignores-revocation

This bug is open.

**Found by** a reading of the documents.

**How it shows.** A plain gRPC client with the newest `ca.pem` still calls a gateway whose name that file revokes.

**Cause.** Its library reads only the certificates in the file.

**Why it is open.** We looked at two ways, and built neither.

- A revocation list goes by serial numbers, which are not recorded, and must be signed, while `certs revoke` works without `ca.key`. Each client would also have to be set up to read it.
- The authority could be issued again with a name constraint that excludes the gateway. But Go's `crypto/tls` refuses gridlog's URIs under any name constraint, so that would lock out the very clients that it is for.

Replacing the authority ends the key for every client, and the manual says so.

**Test.** The fault case of this name is expected to fail.
