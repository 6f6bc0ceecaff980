# A client's requests for a dead shard held up those for the others

**How it showed.** With one shard of two dead, and the library's default options, the healthy shard answered next to nothing in 16 of
20 seconds. Its answers took 9 s.

**Cause.** A request that was refused as unavailable kept its place in the session's window until its timeout, so about 100 a second
filled the window. All shards also shared one line of retries. At a gateway such calls also used up a name's calls and memory, and the
1,024 calls of a connection. A Go or Python client has only one connection to a gateway.

**Fix.** A session takes a shard for dead once it has been refused, and has had no result from it for 200 ms (`core/outages.rs`). While some
other shard may be up:

- If the window is over half full, requests for the dead shard that certainly had no effect fail as `Unavailable`.
- A write that may have run keeps its number, its session and its deadline, so it still runs at most once. It no longer counts
  against the window, for up to one more window of such writes.
- Retries for dead shards get only what the others leave of the budget.
- A gateway lets a call wait for a dead shard only if half of its connection's calls, and of its name's calls and memory, are free.

When every shard is down nothing changes, since no request could gain.

**Tests.** `crates/log/client/tests/session/dead_shards.rs`, and the cases `dead-shard-stalls-the-others` and `dead-shard-fills-a-connection`.

**Cost.** A caller that keeps over half a window of requests waiting for one dead shard gets `Unavailable` for the excess, where it used to wait.
A session that uses one shard of several cannot tell that from an outage of the whole log. A window may hold twice as many requests.
In the first second of an outage nothing has been refused yet, so a very busy session can still be full for that long.
