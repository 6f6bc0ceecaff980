# replaced-authority-keeps-its-connections

**Found by** trying the manual as a new user would.

**How it showed.** Ten seconds after the last step of replacing the authority, an administrator of the old one deleted a volume over a
connection that had stayed open.

**Cause.** A handshake checked the authority, the dates and the revoked names. An open connection was checked only against the names, by two
separate pieces of code.

**Fix.** `tls::Peer` keeps the chain that a connection showed, and `Peer::check` puts it to the verifier that handshakes use. Nodes,
gateways and the Rust client all call that. It verifies again only when the authorities or the grants have changed, or a certificate of the
chain has expired. A node verifies 32 connections in a round, so that thousands of clients do not stall its loop.

The check uses the last files that loaded well, and not the last that were read. Otherwise a `ca.pem` that was half copied would close every
connection, again and again, while handshakes still accepted them.

**Test.** `a_replaced_authority_loses_its_open_connections` and `a_link_outlasts_its_certificate_but_not_its_authority`.

**Cost.** One copy of the chain for each connection. When an authority is removed, every link that was opened under it is dialled again,
which can cause an election. The Go and Python clients still check only the name of a gateway on a connection that is open.
