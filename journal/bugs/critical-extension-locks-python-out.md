# critical-extension-locks-python-out

**Found by** an independent test of faults that other systems' users have reported.

**How it showed.** An own authority had a private critical extension. Every client worked until some name was revoked, and then Python was refused.

**Cause.** Only then does the client verify a gateway with Python's `ssl`. The nodes and gRPC take an authority for a name, a key and constraints, and OpenSSL judges all its extensions.

**The whole kind.** We tried 13 unusual authorities with Go and Python, before and after a revocation. `init` refused one. One more had the same fault: an extended key usage of "any".
Addresses that only gRPC understands, such as `ipv4:...`, had it too, by reading.

**Fix.** `ssl` gets each authority without its other extensions. OpenSSL's flag to ignore critical extensions would have missed the usage, and would also have applied to the gateway's own certificate.
With TLS, an address that is not `HOST:PORT` is refused when the client is made.

**Left.** That connection does not use an HTTP proxy, as the manual says.

**Test.** The fault case of this name, also with `ANY_USAGE=1`, and two tests in `test_revocation.py`.
