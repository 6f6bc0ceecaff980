# slow-syncs-stop-every-replica

The fault case of this name is a test of [shard-never-catches-up](shard-never-catches-up.md), whose page has the cause and the fix.
Every acceptor's syncs take 350 ms, and requests must still be answered.
