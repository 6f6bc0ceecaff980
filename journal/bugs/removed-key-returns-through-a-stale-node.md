# removed-key-returns-through-a-stale-node

The fault case of this name is a test of [removed-key-becomes-a-server](removed-key-becomes-a-server.md), whose page has the cause and the fix.
A revoked key must not rewrite the membership through a node that was down during its removal.
The variant `UNREVOKED=1` belongs to [removed-key-works-until-revoked](removed-key-works-until-revoked.md).
