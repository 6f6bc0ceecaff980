# sidecar-carries-a-revoked-client

**Found by** an independent test of the clients.

**How it showed.** Every server had the revocation, but a frontend's host with a gateway and a sidecar did not. Ten seconds later the revoked client still read and wrote.

**Cause.** Only a batcher looked at the revoked names, and here the batcher was the sidecar. Servers let a sidecar that has a gateway speak for anybody. No node applied `granted:` lines to a gateway's callers at all.

**Fix.** `Context::withdrawn` is one table of the rights that each principal has left. `Host::authorize` and `Confinement::has_client` apply it first, and `screen` no longer skips a sidecar with a gateway. The driver builds it afresh at each change, so a volume that is given back works again.
It is not applied while the log executes, since hosts' files differ and replicas would.

**Test.** `a_gateway_lends_its_sidecar_nothing_that_has_been_withdrawn` and `nodes_deny_a_volume_that_was_taken_although_the_gateway_lacks_the_line`.

**Cost.** A name that has a `granted:` line passes the gate twice. Once anything is withdrawn, a replica goes through the reads of a sidecar with a gateway, as it does for other sidecars.
