# busy-client-cannot-scan-beside-an-old-gateway

**Found by** an independent test of the clients.

**How it showed.** A busy Go client and a Python `AsyncClient` each had one gateway of 0.3.0, which lacks `Scan`, and one of 0.4.0. Every scan gave `invalid`, and neither client went on to the second gateway.

**Cause.** On a shared stream, a gateway answers an unknown method with `invalid` and the code `UNIMPLEMENTED`. Both clients take `invalid` for final.

**It can no longer show.** This release refuses gateways of 0.3.0, and those of 0.4.0 have every method. The cause remains. So the release that next adds a method must first have its clients take `UNIMPLEMENTED` for a failure of one gateway.
