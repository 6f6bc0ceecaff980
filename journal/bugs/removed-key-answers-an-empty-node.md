# removed-key-answers-an-empty-node

The fault case of this name is a test of [removed-key-becomes-a-server](removed-key-becomes-a-server.md), whose page has the cause and the fix.
A removed server's key must not rewrite the membership through a node that starts with an empty folder.
