# Introducing a sidecar's clients

A sidecar's key lies on every frontend's host, and [reached every tenant's files](bugs/sidecar-key-reaches-all-data.md). It should do only what that host's clients may.
[We had thought](confining-keys.md) that this needs a signature on each request. It needs one for each client and sidecar, since root on that host has the client's key anyway.

| Option | |
| --- | --- |
| Volumes in the sidecar's certificate | Release 0.2.0 would ignore them, the default would stay unsafe, and an operator would have to keep a list for each host |
| A line for each sidecar in `ca.pem` | The same, and every new tenant would need that file copied to all servers |
| Every client signs the sidecar's name | No client of 0.2.0 does. All would leave their sidecars at `upgrade finish`, and the other batchers cannot carry them |
| The signature that a client gives in its TLS handshake | Every client gives it already, and only the callee sees it. But `gridlog health` calls every sidecar with an administrator's key, and so do nodes |
| **The handshake for clients and gateways, and the sidecar's name for administrators and nodes** | Chosen. It needs no setting |

A tenant's `gridlog status` also called every sidecar, only to be denied. Such a key now ends a handshake with a sidecar over TCP before it signs. A tenant that runs the `status` of 0.2.0 still gives its signature away.

**How the proofs travel.** They go ahead of the first batch or read to each server, and again after a link has failed. A server that leaves out a request asks for all of them, at most once a second. That uses the
heartbeat's tick, and no new timeout. A server that has restarted therefore knows only the clients that are still connected.

**A request is left out, and not its batch.** A server may have a revocation that the sidecar's host lacks. Dropping the batch would then have let one revoked client stop all its neighbours.
Its client gets no answer, which is true, since another proxy leader may have logged a copy.

**What remains.** A gateway acts for any tenant, so a sidecar beside one still reaches everything. The key can still flood the log, and keep topics watched.

**Cost.** With TLS, a proxy leader or a replica decodes each of a sidecar's requests once more. Each verifies one signature for each pair of sidecar and certificate, on its event loop. At `upgrade finish` those all
come at once, which has not been measured with many sidecars. An administrator's client of 0.2.0 cannot be introduced, so its sidecar sends it to the other batchers.
