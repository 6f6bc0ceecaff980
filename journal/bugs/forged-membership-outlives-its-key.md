# A forged membership outlived the key that forged it

**How it showed.** An independent review found it by reading. A client asks any server or seed for the membership, and a gateway does so each second. A thief with a removed
server's key and address could answer with the highest epoch, and its own addresses. Once that key was revoked, the client reached nobody until it was restarted.

**Cause.** A client kept the membership with the highest epoch for good.

**Fix.** After its list of revoked names has grown, a client takes the next membership that it is given, whatever its epoch. Until then, half of its questions go to its seeds,
since a forged membership may name any number of servers.

**Test.** `a_membership_that_a_thief_made_up_is_dropped_once_its_key_is_revoked`.

**Cost.** After a revocation, a client may once take an older membership from a node that is behind. It asks again when any node mentions a later epoch.
