# The Go client never left a connection that the network had forgotten

**How it showed.** The packets of a client's connection began to vanish. Every call failed from then on, although the gateway
served new clients at once.

**Cause.** The health check after a failure went down the same connection.

**Fix.** When a health check that was sent times out, the client replaces that gateway's connection, once for all the calls
that failed together. The old one is closed when its last call has ended, so that no call takes it for a closed client.
gRPC's own keepalive cannot serve: it allows no less than 10 s, which is longer than most leases.

**Test.** `TestAConnectionThatTheNetworkHasForgottenIsReplaced`.

**Cost.** A gateway that is slow to answer health checks is dialled more often.
