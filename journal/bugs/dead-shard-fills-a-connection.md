# dead-shard-fills-a-connection

The fault case of this name is a test of [dead-shard-stalls-the-others](dead-shard-stalls-the-others.md), whose page has the cause and the fix.
It fills a connection to a gateway with calls for a dead shard, and then reads from a live one.
