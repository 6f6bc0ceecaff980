# watches-block-the-go-client

**How it showed.** With 1,024 watches, a Go client's writes timed out as `unavailable` while the cluster was well. The Python client shared a connection too, but got past 1,100 watches, since it dials again after a health check that fails. So its test looks at which channel each stream is on.

**Cause.** Watches and short calls shared one connection, on which a gateway allows 1,024 streams.

**Fix.** Watches have connections of their own, with at most 512 on each. One on which a stream has broken takes no new watches, so a dead connection is not used again.

**Options.** A connection for each watch would use up a gateway's connections. Refusing the excess would put the limit far below the gateway's own, of 8,192 for a name.

**Test.** The last tests in `clients/go/watch_test.go` and `clients/python/tests/test_watches.py`.

**Cost.** A client that watches has a second connection.
