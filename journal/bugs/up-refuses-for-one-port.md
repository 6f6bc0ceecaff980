# up-refuses-for-one-port

**Found by** an independent test of the fix of [up-stops-for-one-node](up-stops-for-one-node.md).

**How it showed.** `up` exited because the port of one of two proxy leaders was taken. So it did for a missing certificate, without the authority's key.

**Cause,** by reading. `LocalCluster::open_with` fails before any node is started.

**Open.** The case of this name shows it. No fix has been tried.
