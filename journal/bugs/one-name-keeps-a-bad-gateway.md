# A client never tried a name's other addresses

**How it showed.** An independent test gave Go and Python one name with three gateways, and cut the one in use off from the cluster. Every call
failed.

**Cause.** A check that said `NOT_SERVING` kept its connection, and a new one would have begun at the first address again.

**Fix.** Such a check replaces a connection that is over half a second old, and replacements try the addresses in random order. The first connection
keeps the resolver's order, which may prefer a near gateway.

**Test.** The fault case of this name.

**Cost.** While no gateway serves, a client dials each up to twice a second.
