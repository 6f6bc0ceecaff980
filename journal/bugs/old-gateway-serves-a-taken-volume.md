# old-gateway-serves-a-taken-volume

**Who found it.** An independent test of the clients.

**How it showed.** After a volume had been taken from a client, its former certificate still wrote there through a gateway of 0.2.0.

**Cause.** That release passes over `granted:` lines, and the manual did not say so.

**Fix.** The manual now has gateways upgraded before `upgrade finish`, and says to revoke the name while any old process runs. Nodes could have applied the grant to what a gateway asks for a name. That would not help while nodes are old too, and the gateway also reads on its own account for its callers' watches.

**Test.** None, since only the advice has changed.
