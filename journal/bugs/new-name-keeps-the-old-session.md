# new-name-keeps-the-old-session

The fault case of this name is a test of [stale-anchor-needs-a-dead-shard](stale-anchor-needs-a-dead-shard.md), whose page has the cause and the fix.
A running Python client that was given a certificate with a new name was denied every write.
