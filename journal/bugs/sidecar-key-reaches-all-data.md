# sidecar-key-reaches-all-data

**Who found it.** It was a stated limit from the first day of sidecars.

**How it showed.** A program with a sidecar's key submitted a batch that deleted the file of a tenant which had never used that host.

**Cause.** Only the batcher saw a client's certificate, and a sidecar is a batcher.

**Fix.** [Sidecars introduce their clients](../introducing-a-sidecars-clients.md), and proxy leaders and replicas authorize each request again. It begins with format 5.

**Test.** The case of this name, `finish-strands-a-sidecars-clients`, and `protocol/src/confinement/tests.rs`. The first form of the case let its victim use the sidecar, against its
own description. It now keeps the victim away, and also tries two false proofs, another tenant's session and a revoked client. Three cases and the outside check
forged requests for a principal that they made up. Those would now be left out before they reached what is tested, so they introduce a real client first.

**Cost.** On the page of the design.
