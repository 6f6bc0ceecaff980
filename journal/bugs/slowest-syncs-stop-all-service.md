# slowest-syncs-stop-all-service

The fault case of this name is a test of [slow-syncs-refuse-writes](slow-syncs-refuse-writes.md), whose page has the cause and the fix.
Every acceptor's syncs take 2.5 s, and clients that wait must still be served.
