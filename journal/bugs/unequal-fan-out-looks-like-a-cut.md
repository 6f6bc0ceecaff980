# unequal-fan-out-looks-like-a-cut

**Found by** an independent test of the write and read paths.

**How it showed.** Only a sidecar's `fan_out` gave it home replicas, and `health` reported cut links to it.

**Cause.** Each end decided by its own setting whether the link had heartbeats.

**Fix.** The sidecar alone decides. A replica expects nothing from a sidecar, and sends it a heartbeat only if it has heard from it and has not answered.

**Tests.** The fault case, and `a_peer_that_is_only_answered_is_never_silent_and_gets_nothing_unasked`.

**Cost.** A cut from a sidecar to a replica is reported by the sidecar, as if it were in the other direction.
