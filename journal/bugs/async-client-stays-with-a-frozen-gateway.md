# Short deadlines kept an `AsyncClient` at a frozen gateway

**How it showed.** An independent test of the Go and Python clients made each call under `asyncio.timeout(0.5)`. With the first gateway frozen, all 40
calls in 20 s timed out.

**Cause.** Only the task that had made a call left its gateway, and it had been cancelled by then.

**Fix.** Whatever finds the failure leaves the gateway: the health check, the unary call, or the stream when a cancelled call's time runs out.

**Test.** The fault case of this name.

**Cost.** None.
