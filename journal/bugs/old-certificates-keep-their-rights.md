# old-certificates-keep-their-rights

**Found by** an independent test of tenants and keys.

**How it showed.** An expired certificate went on writing over its open connections, at a node and at a gateway. And after a name had been
issued anew for fewer volumes, its earlier certificate still reached the others.

**Cause.** Dates were checked only in a handshake. Nothing but a revocation, which ends the name for good, could end a certificate early.

**Fix.** Expiry is part of [the one check of open connections](replaced-authority-keeps-its-connections.md). Links between nodes are exempt,
since all their certificates expire together.

`gridlog certs client` writes a line `granted:` into `ca.pem` when it takes a volume away, and the verifier refuses a certificate of that
name which grants more. A line with a time or a serial number was considered. Two certificates can be issued in one second, and a renewal
leaves earlier serial numbers unrecorded, so the line states the grant itself. Release 0.2.0 passes over it.

**Test.** `an_expired_certificate_loses_its_open_connections` and `a_volume_that_is_taken_from_a_name_ends_its_wider_certificate`.

**Cost.** A gateway wakes each connection once a second.
