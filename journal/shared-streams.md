# Fast clients in Go, Python and `pipe`

## The problem

Only Rust was fast. Each Go or Python operation was a gRPC call of its own, which cost the gateway 37 µs on eight cores and about twice that
on 32. Its profile was flat. `pipe` finished each line before it read the next. In a split volume, every numbered write was a transaction.

## Decisions

**The stream carries a method's name and its encoded request.** A `oneof` of all the requests would have been typed, but each new operation
would have needed a line in the proto, the gateway and both clients. The build generates the dispatch to the unary handlers instead.
Transactions and the trash were written at the same time, and needed no line for the stream. A unary call for a whole batch was rejected,
since one call for a dead shard would hold up its batch.

**A stream that ends with `OK` has answered all that it ran.** So a gateway can end one that is idle or has large buffers, or stop, without
putting a write in doubt. Clients send nothing before the first response, so a refusal costs no doubt either. In both cases they fall back
to a unary call, which already knew how to explain every failure.

**In Go, sharing is the innermost interceptor.** Programs may pass interceptors of their own, which still see each call. The existing tests
inject their faults in that way. A stream opens after 32 calls, so a short program holds none of the gateway's memory.

**In Python, each operation is a coroutine,** which the blocking client runs without an event loop. `grpc.aio` would have needed second
copies of the checks for clusters, revocation and forks. A call that is alone stays unary, since a stream takes it through four threads.

**`pipe` locks paths.** Without that, `mkdir` and then `create` inside it would race, and few scripts could use the flag.

**The caller chooses a write's anchor, and the gateway advises.** A gateway cannot choose, since a retry through another would choose again.
A call to look up the owner would have been made for every volume, split or not, and would still have needed a sign of staleness. Advice that
rides on responses costs nothing until a volume is split. An older gateway would ignore the field, but it cannot connect to these nodes.
The anchor was at first a field of its own, which [let a repeat run twice](bugs/repeat-with-another-anchor-runs-twice.md).

**Sessions remember 8,192 writes if asked.** At 1,024, a client with 4,096 writes in flight would open a session for every thousand.
A batcher also remembered one renewed session for each connection, so a gateway's callers made it log a renewal with nearly every write.

## Figures

`scripts/interfaces.py --seconds 1.5 "" -- --shards 2 --lanes 2`, on one virtual machine of 32 AMD EPYC cores, before (`326979f1`) and after
(`c00bb5f6`), alternately. The host was busy: the cores waited 18 to 36 s for it in each run. The second commit also has unrelated changes,
whose effect the Rust rows show. Calls a second, in thousands:

| Interface | Before | After | Gateway's µs a call, before | After |
| --- | --- | --- | --- | --- |
| Rust `stat`, 4,096 tasks | 757, 787, 585 | 707, 776, 626 | | |
| Rust `create`, split volume | 341, 308, 333 | 379, 407, 258 | | |
| Go `stat`, one at a time | 1.2, 1.2, 0.8 | 1.2, 1.3, 1.1 | 239 to 380 | 279 to 320 |
| Go `stat`, 4,096 goroutines | 20, 15, 14 | 225, 231, 200 | 67 to 91 | 7.0 to 8.3 |
| Go `create`, whole volume | 33, 22, 25 | 137, 110, 112 | 76 to 97 | 14 to 17 |
| Go `create`, split volume | 20, 19, 21 | 108, 125, 85 | 97 to 102 | 16 to 20 |
| The same, one at a time | 0.25, 0.18, 0.20 | 0.50, 0.46, 0.45 | | |
| Python `stat`, 32 threads | 1.4, 1.5, 1.5 | 5.3, 6.5, 3.5 | 302 to 316 | 28 to 55 |
| Python `stat`, batches of 20,000 | | 38, 39, 21 | | 5.3 to 8.7 |
| Python `stat`, 1,000 tasks | | 42, 43, 24 | | 5.2 to 8.8 |
| `pipe` `stat`; after, 1,024 in flight | 1.2, 1.4, 1.5 | 315, 293, 199 | | |

The row for one create at a time shows the anchor's gain by itself, since a stream does nothing for a lone call: it halves the time, to that
of a whole volume. The batcher's change was not timed by itself.

**Missed:** 500,000 from Go at 4 µs, 50,000 from Python, and 90% of Rust's rate for numbered writes, which reach about 30%. The gateway
used under two cores, so the limit seems to be in the Go process. On four cores its profile was led by allocation and by the collector's
scans of 4,096 stacks. Its mutexes for the session and the streams are the other suspect, and were not profiled on 32 cores.

## What went wrong

A test that never read its pages took the gateway to 642 MiB, beyond its bound. Pages were charged once, where a unary call is charged
four times, and one task converted them all, so they could wait uncharged. Both were mended together: a page now has a task of its own.
