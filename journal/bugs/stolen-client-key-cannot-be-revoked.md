# stolen-client-key-cannot-be-revoked

**How it showed.** After `certs client --force` and `certs admin --force`, the old keys still wrote, on open and new connections,
and took a whole backup. They would have done so for a year. The only remedy was to replace every key of the cluster.

**The cause.** There was no list of withdrawn certificates, and nothing looked at a certificate after the handshake.

**The fix.** `gridlog certs revoke NAME` adds the line `revoked: NAME` to `ca.pem` (`transport/src/tls/revocation.rs`).

- A file of its own would fail open, since a host that is set up afresh could lack it. No host works without `ca.pem`.
- It goes by name, because renewals leave earlier certificates valid and unrecorded.
- Both TLS verifiers check the list, which also covers a node that asks for its first membership.
- A node closes a name's connections in the first round after it reads the line, local sockets included. A gateway and the Rust client
  check before each read and write.
- The list is read before the holder's own file, so damage there cannot keep it out, and it never shrinks in a running process.
- `health` compares a hash of each node's file with the longest list, the asker's included. So it also notices a revocation that was copied nowhere.
- `certs` and `member add` refuse a revoked name. `certs revoke` refuses a name without a file unless forced, since a typing mistake would leave the key working.

**The tests.** `a_revoked_key_is_cut_off_at_every_node_and_the_others_go_on` and
`a_client_drops_its_open_connections_to_the_nodes_that_it_knows_to_be_revoked` in `cli/tests/node/security.rs`;
`a_revoked_caller_loses_its_open_connection_and_gets_no_new_one` for gateways; and those about revocation in `transport/tests/endpoint/rights.rs`.
The Go and Python clients were run by hand against a gateway, with a `ca.pem` that had such lines.

**The cost.** A node's status has one more field, in wire version 6. A client's or a gateway's read or write loads one more atomic number.

## What an independent review added

**A revoked client was still served through a gateway that lacked the list,** and `health` cannot see gateways. A gateway tells each node whom it acts for,
so a node now denies those requests itself (`protocol/src/host/clients.rs`). The test is `nodes_deny_a_revoked_caller_although_its_gateway_lacks_the_list`.
Since nodes may now deny a caller just before its gateway hangs up, `a_revoked_caller_loses_its_open_connection_and_gets_no_new_one` waits for the hang-up, and no longer for any failure.

**A revoked gateway's key could pose as a gateway to the Go and Python clients.** Go now checks the name in each handshake. Python's gRPC has no such hook.
So once `ca.pem` revokes a name, the client fetches the gateway's certificate itself, checks the name, and lets gRPC trust only that certificate (`clients/python/gridlog/_tls.py`).
The tests are `TestARevokedGatewayGetsNoConnection` and `clients/python/tests/test_revocation.py`.

**The cost.** A node looks each request's tenant up in a set, which is empty until a name is revoked. From then on Python makes one more handshake when it checks a gateway,
and needs a direct route to it. Behind a load balancer, it may need several attempts until it has seen each gateway's certificate. None of this was measured.
