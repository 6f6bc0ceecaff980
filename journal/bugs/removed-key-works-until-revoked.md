# removed-key-works-until-revoked

**Narrowed.** It was a stated limit.

**How it showed.** Over TCP a client took any node's certificate, even that of a node which it knew to be removed.

**Fix.** A client's handshake refuses the names that its membership lists as former. While a revoked key may have forged that membership, it refuses none, since a thief could have listed every honest node.

**What remains.** A client or a node that has not heard of the removal trusts the key. Nothing on its disk tells that run from one in which the server is still a member and has true news. Asking others first
does not help when they are down, and that is the case in which a lone server must be able to pass on a change. Memberships that an administrator signs would stop a forged one, but the healer makes changes with no
such key. So the revocation, which reaches a host that is down, stays the remedy.

**Test.** `removed-key-answers-a-client`. The remainder is `removed-key-returns-through-a-stale-node UNREVOKED=1`.

**Cost.** A client refuses a new member that has a former one's name until it has learned of that member from another.
