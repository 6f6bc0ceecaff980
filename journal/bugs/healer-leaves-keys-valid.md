# healer-leaves-keys-valid

**Found by** an independent test of the operator's tools.

**How it showed.** The key of a replica that the healer had removed still connected to all 12 nodes and read the membership. Only the command `health` said so, and no alert could.

**Cause.** The handshake knew only of revocations, which live in files that the healer cannot edit. The finding needed the caller's folder.

**Fix.** A node refuses a client that shows a former member's key, with a reason from which a starting node learns that it was removed. A connection that was open already is denied everything. A name that is a member's again is not refused.
On a link between nodes the key is still sent the membership, since that is how a running node of any release hears of its removal.
Each survey lists the removed names that its taker has not revoked, so `status`, the page and the alerts have `key_unrevoked` too.

A node that has not heard of the removal still believes the key, and only `ca.pem` can tell it otherwise. That is what the alert asks for.

**Test.** `a_removed_key_is_refused_and_reported_though_nobody_has_revoked_it`.

**Cost.** The handshake has one more reason for a refusal, which only removed keys are sent. A removed node of 0.4.0 takes it for no answer.
