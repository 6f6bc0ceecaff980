# removed-key-becomes-a-server

**How it showed.** The holder of a removed sidecar's key opened a link under the ID that the next member would get, and kept
sending a membership of its own. When the operator next added a node, the whole cluster adopted that membership. A removed
*server's* key did the same in two more ways: through a node that had been down during the removal, and by answering, at its own
old address, a node that started with an empty folder.

**The cause.** A link's certificate was compared with the endpoint's address book, which learns of a new membership after
the round. The host adopts it in the middle of the round, and from then on trusted the ID. The other two ways need no race: a
node judges by its own membership, and that may be old or missing.

**The fix.** A link keeps the name in its certificate. Before each message is decoded, the endpoint asks the host what its present
membership makes of that ID and that name (`protocol/src/wire/trust.rs`). There is no second copy that could lag. An ID
that belongs to another name, or to the receiver, closes the link. Under TLS a node also sends no message on a link that it has dialled
until the callee's name is checked; before, whoever had any node's key and the address got the first messages. A node whose membership is old cannot know
better, so those two ways are closed by [revocation](stolen-client-key-cannot-be-revoked.md), which `member remove` now advises.

It is safe because it only drops messages, which the protocol survives. A new member is an outsider to a node that has not heard of it, as before.

**The tests,** in `transport/tests/endpoint/rights.rs`: `a_link_has_no_rights_of_the_member_that_is_given_its_id_before_the_address_book_knows`,
`nobody_speaks_under_the_receivers_own_id`, `another_nodes_key_at_a_members_address_is_sent_only_the_greeting`, and for the other two ways
`a_revoked_node_loses_its_links_and_can_neither_call_nor_be_called` and `a_client_completes_no_handshake_with_a_revoked_node`.
The simulator has no certificates, so it could not have found this.

**The cost.** One lookup and one comparison of names for each message, not measured. Under TLS, the first message on a new link leaves one round trip later.
