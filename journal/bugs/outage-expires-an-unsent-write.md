# outage-expires-an-unsent-write

The fault case of this name is a test of [stale-anchor-needs-a-dead-shard](stale-anchor-needs-a-dead-shard.md), whose page has the cause and the fix.
A write that waited out an outage longer than its session ended as `session_expired`, though it was never sent.
