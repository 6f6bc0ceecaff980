# renewed-intermediate-strands-a-sidecars-client

**Who found it.** An independent test of the fixes.

**How it showed.** After a client's intermediate had been renewed and the old one had expired, servers left out its requests through a sidecar.

**Cause.** [Introductions](../introducing-a-sidecars-clients.md) were kept by the client's own certificate, so the first chain stayed.

**Fix.** They are kept by the whole chain.

**Test.** The case of this name.
