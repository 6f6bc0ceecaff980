# Large calls for a dead shard stalled an `AsyncClient`

**How it showed.** An independent test of the Go and Python clients had 256 tasks append 32 KiB each to a dead shard. Small calls for the live shard
waited for 4 to 6 s.

**Cause.** Each large call holds a thread of the loop's pool, and the health check that all calls wait for queued behind them.

**Fix.** Health checks and the opening of sessions have threads of their own. Large calls for the live shard still share the loop's pool.

**Test.** The fault case of this name.

**Cost.** A few more threads.
