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

## Less memory for each call

The gateway's profile had no hot function. It was led by `memmove`, the allocator and the first touch of each future, so with 4,096 calls in
flight the cost was cache misses. A call held a gRPC request with its maps, several copies of its operation, a client of its own, and for a
numbered write a boxed `Operation`. Handlers now take a small request, the build generates the gRPC service around them, and a numbered
write at its anchor takes the short path of any other write.

In Go, each call made a context with a timer, a channel and two encodings. A second path for clients without interceptors would have been
cheaper still, but the tests inject their faults through interceptors, and would not have covered it. So there is one path, whose context
makes a timer only if somebody waits for it. Encoding the stream's messages by hand was tried and dropped, since stats handlers then see no calls.

In Python, the calls of one turn of the loop now join the stream together. Turning off its collector gained nothing. Of about 20 µs for a
`stat`, 6 are in protobuf, and the rest is spread over coroutines and asyncio.

The same machine and layout, with trials of 2 s, before (`179eab31`) and after (`229d5bc9`), alternately:

| Thousands a second | Before | After | Gateway's µs a call, before | After |
| --- | --- | --- | --- | --- |
| Rust `stat` | 790, 749, 710 | 690, 634, 785 | | |
| Rust `create`, split volume | 358, 334, 322 | 390, 325, 392 | | |
| Go `stat` | 243, 226, 207 | 248, 259, 273 | 7.5 to 9.0 | 4.6 to 5.2 |
| Go `create`, split volume | 143, 138, 142 | 165, 124, 170 | 16.7 to 18.2 | 8.8 to 11.5 |
| Python `stat`, batches | 28, 34, 30 | 42, 29, 47 | 5.9 to 7.2 | 3.7 to 5.5 |
| Python `stat`, tasks | 31, 36, 37 | 48, 43, 51 | 5.7 to 6.7 | 3.6 to 4.1 |
| Python `create`, tasks | 19, 18, 18 | 19, 17, 25 | 10.9 to 11.6 | 4.8 to 6.5 |

We had guessed that Go would double. It gained a seventh, while the gateway used only 1.3 cores.

## What holds Go back

The next guess was its mutexes and wake-ups. In `bb3c6fd7`, sessions number writes without a mutex, calls join a stream in groups, and answered calls wake each
other in a tree. **This has not been timed on 32 cores,** where it should matter. On four busy cores, in four alternate pairs of 2 s, the rates were
within the noise. The CPU for a `stat` fell by 0 to 8%, and for a `create` by 0 to 11%. In two earlier pairs `stat` was 7 and 9% slower,
and `create` 12 and 19% faster. That is too little for code without locks where writes are numbered, so it was reverted.

The collector matters more. A `stat` allocates about 1.1 KiB, and the test program has only 6 MiB of live data. So it collects once in 8,000 calls, and
scans 4,096 stacks each time. In the same runs, `GOGC=800` took `stat` from 149, 158, 114 and 128 thousand a second to 210, 217, 143 and 214. A library
should not change that setting for its program. Of the bytes, a quarter is decoded answers, a seventh the copy of each call that is sent, a ninth its context
and a sixth gRPC's lists of options. Removing the last three is the next thing to try.

## On quiet cores

A client without dial options now bypasses gRPC's chain of interceptors, and reuses its contexts and its copies of calls. No code of the program
can have kept those. We timed that alone, and then with `bb3c6fd7` on top, on 32 quiet cores with the same layout and trials of 1.5 s. The script is
`exp/run.py` in `dea8d653`. Thousands a second, from 4,096 callers:

| | `stat` | `create`, split volume |
| --- | --- | --- |
| Before (`1d427fa9`) | 250, 256, 285 | 155, 163, 166 |
| Fewer allocations | 309, 274, 300 | 209, 192, 192 |
| The same, with `GOGC=800` | 388, 367, 371 | 268, 224, 268 |
| The same, with `GOMAXPROCS=6` instead | 379, 345, 390 | 248, 256, 264 |
| **Fewer allocations, and no mutexes** | 310, 293, 307 | 223, 220, 228 |
| The same, with `GOGC=800` | 416, 367, 396 | 265, 254, 276 |
| Rust | 636, 698, 812 | 356, 310, 360 |

So the mutexes did cost writes a seventh on 32 cores, but only the first change is kept. The second (`392219bf`) renumbers writes, and came too late for an independent review. The gateway took 4.8 to 5.5 µs for a `stat`, and 7.6 to 8.2 for a `create`.
**Missed:** 500,000 at 4 µs, and 90% of Rust's writes, of which Go reaches 53 to 62%, or 63 to 71% without the mutexes. The collector accounts for under half of the gap. The rest was not
measured. Decoding outcomes without a message for each, and encoding a request once where it is now encoded twice, have not been tried.

In the same runs Python did 37, 40 and 43 thousand with tasks, and 35, 31 and 41 in batches. That is below the earlier runs, which were on another host and before calls
[took turns](bugs/gathered-calls-never-end.md). The cost of the turns was not timed by itself. `pipe` did 220, 216 and 227 thousand.

## Fuller messages, and reads without asyncio

These runs shared two cores with their cluster, on a machine with a load average of about 70. So only the CPU of a call means much, and it is about twice that of a quiet machine. Versions took turns.

| µs of the client's CPU for a call | `stat` | `create` |
| --- | --- | --- |
| Go, 4,096 goroutines | 12.1, 12.7, 14.5 | 20.0 |
| The sender yields before it takes the queue | 11.1, 11.0, 12.8 | 17.4 |
| And outcomes are decoded into reused memory | 8.8, 12.4, 8.7 | 16.9 |
| Python, batches of 20,000 | 41.6, 45.9 | 72, 78 |
| First attempts of reads bypass asyncio | 20.1, 19.1 | 67, 74 |

**Go runs a goroutine that has just been woken before all others.** So the sender ran after nearly every call, and a profile of allocations showed about one message for every two calls. Yielding once also took an eighth off the gateway's CPU.

**Python's profile is flat,** but futures, handles and the waking of tasks are over a quarter of it. A batch of reads now runs the operations' coroutines itself, and leaves any call that fails for a passing reason to the usual way.
Writes keep the usual way, since a second path for numbering them is not worth its risk. `AsyncClient` is unchanged, because its callers' tasks must be woken one by one.

**What stands in the way.** Go's profile is now led by cache misses: parking and waking 4,096 goroutines, whose stacks do not fit in a cache, and a map of calls. What it still allocates is the request and the answer that its caller sees.
Only a call for many paths at once would remove those.

## Measured again, with the caller's CPU

The aims were 500,000 stats a second from Go and 80,000 from Python. `scripts/interfaces.py --seconds 1.5 table -- --shards 2 --lanes 2` at `ced08a5c`, on 32 quiet cores, three times:

| Caller | Thousands of stats a second | The caller's CPU a stat, µs |
| --- | --- | --- |
| Rust, 4,096 tasks | 755, 896, 868 | 2.3 to 2.8 |
| Go, 4,096 goroutines | 365, 372, 376 | 10.9 to 12.5 |
| Python, batches of 20,000 | 76, 68, 65 | 12.7 to 15.0 |
| Python, 1,000 tasks | 56, 49, 49 | 18.1 to 21.1 |

The gateway took 3.3 to 4.0 µs. **Both aims were missed in those runs.**

**Python.** Timed one by one with a warm cache, protobuf and asyncio take about 5 µs a call. Most of the rest seems to be memory: a thousand calls in flight, each with its frames and messages, leave the cache, and the
collector took a fifth of the time. The next figures are of the old and the new client at once, on one core of a busy machine.

| Change | CPU a stat, µs | |
| --- | --- | --- |
| Wake tasks 128 at a time, keep answers as bytes, and copy fewer arguments | Tasks: 39 to 43, then 35 to 38. Batches: 25, then 22 to 23 | In the table above. Collections fell from five to two in 1,000 calls |
| A batch's reads have no coroutines, and join the stream together | Batches: 25 to 26, then 17 to 18. Tasks: no change | Later than the table |

The second would bring batches to over 90,000 by arithmetic, which has not been measured on quiet cores. A task still holds four coroutines. Joining them would write the first attempt's rules twice, and was not tried.

**Go** is unchanged. A stat allocates 364 bytes in five objects, and its profile is flat. Our guess is that calls move through the four streams in convoys, so that the stages' times add up.
More streams would test that, and a mistake in the script lost the runs that tried them.

## More streams gain nothing

We tried that guess on 20 busy cores, with four rounds of 1.5 s in which the variants took turns. Thousands of stats a second from 4,096 goroutines:

| Streams on a link | |
| --- | --- |
| 1 | 247, 199, 190, 132 |
| 4, as shipped | 328, 230, 294, 206 |
| 8 | 277, 231, 277, 212 |
| 16 | 223, 203, 226, 192 |
| 4, with 16,000 goroutines | 161, 137, 110, 121 |

So the guess was wrong. More calls in flight halve the rate, which shows that the cost is in the goroutines and not in the waiting. In a profile, the collector takes 15%, mostly for scanning their stacks,
and the scheduler and channels a fifth. Decoding the answer and encoding the request take about 12%, and nothing of our own takes over 2% by itself.
A call that blocks its goroutine cannot avoid those costs, and a program that needs more can open a second process.
