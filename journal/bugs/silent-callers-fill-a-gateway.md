# silent-callers-fill-a-gateway

**Found by** an independent test of the clients.

**How it showed.** Callers that fell silent before HTTP/2's preface kept their seats for ever, until the gateway turned every new client away.

**Cause.** The keepalive began only after the preface, and the wait for that had no limit.

**Fix.** That wait ends after the keepalive's period of 20 s.

**Test.** The fault case of this name.
