# A Go client kept the authority that it had started with

**How it showed.** An independent review of [stolen-client-key-cannot-be-revoked](stolen-client-key-cannot-be-revoked.md) changed the authorities in a Go client's `ca.pem`, as
[the guide](../../docs/security.md#renewal) says to do on every holder. The client refused gateways of the new authority, and went on trusting the one that had been removed. Promise D65 says that no restart is needed.

**Cause.** `LoadTLS` read the revoked names for each connection, but the authorities only once.

**Fix.** A client reads both for each connection, and gives the authorities to Go's built-in check. A file that holds no authority changes nothing. Roots that a program has set or changed are left alone.

The first fix turned the built-in check off, and [was less strict](go-check-is-easily-lost.md).

**Test.** `TestAClientFollowsAReplacementOfTheAuthority`. It also shows that another authority's certificate, and a node's, are still refused.

**Cost.** One more read of `ca.pem` for each connection. A program that dials with the result of `LoadTLS` itself, and not through a `Client`, keeps the first authorities.
