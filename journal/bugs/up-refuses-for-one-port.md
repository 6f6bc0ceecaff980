# up-refuses-for-one-port

**Found by** an independent test of the fix of [up-stops-for-one-node](up-stops-for-one-node.md).

**How it showed.** `up` exited because the port of one of two proxy leaders was taken. So it did for a missing certificate, without the authority's key.

**Cause,** by reading. `LocalCluster::open_with` fails before any node is started.

**Fix.** `LocalCluster::can_start_without` is now the one rule for opening a folder and for starting its nodes. Taken ports refuse a cluster only if it needs those nodes. `up` checks each node's ports before it starts the node,
since another program that listens there would pass for it. In a cluster that resumes, a certificate that cannot be made fails only its own node.

**Test.** The case of this name, also with `CERT=1`.
