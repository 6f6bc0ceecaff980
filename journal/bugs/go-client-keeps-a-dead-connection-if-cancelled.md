# Cancelled calls kept a Go client on a dead connection

**How it showed.** An independent test of the Go and Python clients silenced a connection, and cancelled each call within a second. None succeeded for
20 s.

**Cause.** The health check ran under its caller's context, so it never ran out of time, and never replaced the connection.

**Fix.** Each gateway has one check at a time, in the background, with its own deadline. Callers only wait for it. That replaced `checksAtOnce`.

**Test.** The fault case of this name.

**Cost.** None.
