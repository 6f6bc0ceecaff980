# A Go client stood still while it closed a connection

**How it showed.** An independent test of the Go and Python clients silenced a connection whose socket was full. Calls with deadlines of 2 s took 7 s.

**Cause.** The replaced connection was closed under the lock that every call needs, and gRPC waits 5 s for a writer that is stuck.

**Fix.** It is closed on a goroutine of its own.

**Test.** The fault case of this name.

**Cost.** None.
