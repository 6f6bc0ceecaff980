# A node that was moved while it was down could not leave its old HTTP port

**How it showed.** An independent review of [`moved-node-cannot-start`](moved-node-cannot-start.md) varied it. Another program had taken a stopped node's HTTP port, and
`member move` gave the node another. It exited at every start with "cannot listen on" the old one.

**Cause.** A node asked for a later membership only if its own address failed, and took one only if that address had changed.

**Fix.** Both hold for either of its two addresses.

**Test.** `a_node_whose_http_port_is_taken_starts_once_it_has_been_given_another` in `cli/tests/node/seeds.rs`.

**Cost.** A node whose HTTP port is taken can need a second longer to say so.
