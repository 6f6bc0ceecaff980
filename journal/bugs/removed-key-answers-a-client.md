# removed-key-answers-a-client

The fault case of this name is a test of [removed-key-works-until-revoked](removed-key-works-until-revoked.md), whose page has the cause and the fix.
It covers the part that is fixed: a client that knows of a node's removal must refuse that node's key.
