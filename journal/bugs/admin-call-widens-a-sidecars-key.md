# admin-call-widens-a-sidecars-key

**Found by** a reading of the code, and shown by an independent test.

**How it showed.** One `gridlog ls /` went through the host's sidecar. With that call's proof, the sidecar's key then deleted a file of a tenant that had never used it.

**Cause.** The proof signed only the sidecar's name, or the handshake, so it lasted as long as the certificate.

**Fix.** From format 7, any key but a tenant's signs the time too. The proof counts for a minute, and servers take no other from such a key. A process that stays connected gives a new one every 15 s, over a brief connection of its own, so that its sessions are not disturbed.
The sidecar asks for the new form by ALPN once the log has format 7. Proofs from before the upgrade end a minute after it.

We did not keep wide keys away from sidecars altogether, which would have deleted more code. A cluster whose gateways use sidecars has too few other batchers to carry them.

**Test.** The fault case of this name, and `a_wide_keys_proof_counts_for_a_minute_at_one_sidecar`.

**Cost.** Each such process makes a handshake every 15 s, and each server verifies a signature as often for each sidecar. Such a key uses the other batchers if its program is of 0.4.0, or if its host's clock is far from the servers'.
