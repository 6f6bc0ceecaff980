# full-shard-fails-its-upgrade

The fault case of this name is a test of [deleted-streams-fill-a-shard-for-good](deleted-streams-fill-a-shard-for-good.md), whose page has the cause and the fix.
It upgrades a shard that 0.2.0 has filled, and that [the stricter count of memory](../one-count-of-memory.md) puts over its limit.
