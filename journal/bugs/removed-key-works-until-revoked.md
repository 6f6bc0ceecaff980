# removed-key-works-until-revoked

**Narrowed,** and the rest is [a condition of the promises](../limits-of-the-fault-model.md).

**How it showed.** Over TCP a client took any node's certificate, even that of a node which it knew to be removed.

**Fix.** A client's handshake refuses the names that its membership lists as former. While a revoked key may have forged that membership, it refuses none, since a thief could have listed every honest node.

**What remains.** A client or a node that has not heard of the removal trusts the key. Nothing on its disk tells that run from one in which the server is still a member and has true news. Asking others first
does not help when they are down, and that is the case in which a lone server must be able to pass on a change. Memberships that an administrator signs would stop a forged one, but the healer makes changes with no
such key. So the revocation, which reaches a host that is down, stays the remedy.

**Revoking without being asked.** The commands that remove a node only advised `certs revoke`, and nothing noticed if that was forgotten. Now they add the line themselves, also when they fail part of the way, and `health` names every removed name that the caller's file lacks.

- A revoked node cannot be told of its removal, so the command first waits until the node's port closes, for a few seconds at most. Asking for its status does not work, since a client refuses a former name.
- It revokes only what it removed itself. Revoking whatever has left the membership would cover the healer too, but one forged membership could then make an operator revoke every honest node for good.
- It leaves a name alone that is a member's again, or that a client, a gateway or the caller has too.
- A file that cannot be written gives a warning, since the removal has been made and a script must not repeat it.

**Test.** `removed-key-answers-a-client`, and `a_removal_revokes_its_key_and_health_names_a_key_that_still_works`. The nodes of a case share one `ca.pem`, so the new line would have made every test of an unrevoked key pass for the wrong reason. Those cases now remove the node from a copy of the folder.
`removed-key-returns-through-a-stale-node UNREVOKED=1` gives the absent node its own file, and demands that the key works at that node alone, and only until the file is replaced. In its old form, one such node spread a forged membership to 13 of 13.

**Cost.** A client refuses a new member that has a former one's name until it has learned of that member from another. With TLS a removed node's name cannot be used again, and a removal takes a few seconds longer.
