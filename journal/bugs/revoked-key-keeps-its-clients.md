# A revoked key kept the clients that it had

**How it showed.** An independent review revoked a name in a client's `ca.pem` while the client was connected to its holder. The Go and Rust clients
went on taking that peer's answers for as long as it kept them content, and so did a Python watch. A thief could thus acknowledge writes that never ran.
In Python, a thread that was checking a gateway while another read the list also left the whole client with that gateway.

**Cause.** Go and Rust read the list only when they dialled. Python kept one flag for "this gateway has been checked", which did not say against which list.

**Fix.**

- Rust reads the list once a second, on one thread for each `Tls` that has dialled. Its connections already looked at the list before each read and write.
- Go verifies each open connection again once a second, and closes it if that fails.
- In Python each channel records the list that it keeps out. No request goes out on a channel with an older list, and no answer or change is taken from one.

**Tests.** `a_client_drops_its_open_connections_to_the_nodes_that_it_knows_to_be_revoked`, which used to reload the list for the client;
`TestAGatewayThatIsRevokedLosesItsOpenConnectionAndItsWatches`; and the last two tests in `clients/python/tests/test_revocation.py`.

**Cost.** A read of `ca.pem` each second, in Go for each connection. Python cannot tell who is at the other end of an open channel, so any new revocation makes it repeat
the calls that are under way. An import of several steps that is repeated then ends as `session_expired`.
