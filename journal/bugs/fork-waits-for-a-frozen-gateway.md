# fork-waits-for-a-frozen-gateway

**Found by** an independent test of the fix of [child-of-a-busy-client-aborts](child-of-a-busy-client-aborts.md), which caused it.

**How it showed.** With a revoked name in `ca.pem`, a fork waited about 7 s for a thread that was calling a frozen gateway.

**Cause.** The client then examines the gateway's certificate in a handshake of its own, which counted as a call and which nothing could cut short.

**Fix.** That handshake is outside gRPC, so a fork no longer waits for it.

**Test.** The fault case of this name.
