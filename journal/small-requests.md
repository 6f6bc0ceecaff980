# What a small request costs

The aims were 600,000 requests a second from 30,000 connections on 32 cores, TLS and metrics for 10%, and an ordinary program
within 20% of the load generator's rate for a core. **No quiet 32-core machine could be had for these runs,** so the first aim was
tried at a quarter of its size, and the second as CPU rather than as a rate.

## A request to a packet

The whole cluster and the load shared one 8-core virtual machine: 7,500 connections, 150,000 requests a second, one shard of two replicas and
300,000 files. The rows took turns, three times, for 4 s each. All carried the rate. CPU is in µs a request.

| | p99 of writes, ms | The load's CPU | The batchers' | All servers' |
| --- | --- | --- | --- | --- |
| Release 0.1.0, three batchers over TCP | 79, 47, 67 | 18.7, 17.7, 18.4 | 11.9, 10.8, 11.3 | 19.1, 18.9, 19.1 |
| This release, the same | 78, 76, 62 | 18.9, 18.8, 18.1 | 12.6, 12.3, 11.7 | 20.2, 19.9, 20.0 |
| **With wakeups coalesced** | 48, 47, 79 | 17.4, 17.4, 17.0 | 11.1, 11.1, 11.0 | 19.3, 19.2, 19.2 |
| And the load sleeping through answers | 85, 90, 96 | 18.2, 17.6, 19.0 | 12.2, 11.3, 12.9 | 20.1, 19.7, 20.3 |
| One sidecar, with neither | 8, 28, 25 | 13.3, 13.1, 17.7 | 9.6, 9.4, 11.7 | 21.0, 21.0, 20.8 |
| One sidecar, with both | 5, 6, 47 | 12.0, 11.8, 16.8 | 8.7, 8.6, 11.2 | 17.7, 17.3, 19.5 |

**Over TCP the rate did not hold within 20 ms,** and a request costs about what it did in 0.1.0. The load's three threads were 85 to 95% busy, so
the tail may be theirs. With a sidecar it held in two runs of three. In the third round both rows with a sidecar cost at least a fifth more, for a
reason that we do not know. `LAYOUT='--shards 2 --replicas 2 --lanes 2 --unbatchers 0 --sidecars 4' scripts/figures.sh connections` is the full size.

**Fewer system calls do not help.** [io_uring saved nothing](sidecars.md#how-the-bytes-travel). On a machine where a request's calls took 1.6 µs, the sidecar took 10.
So we turned to wakeups. A thread with 128 or more clients and 10,000 reads a second now starts a round at most every 200 µs, as
a network card coalesces its interrupts. That saved a tenth of the batchers' CPU, which is less than we had hoped. The load generator already
sends in bursts, every 500 µs, and real frontends may gain more.

It has a price. Between machines, with CPU to spare, both changes together saved 4% of the sidecar's CPU and added 0.6 ms to a median write of 6.5. A gap
of 400 µs added 1.3 ms or more.

The load generator sleeps through answers after a turn of 32 requests. Doing so after 8 packets too was no better over TCP, and was
removed ("bench: sleep through answers after a turn of eight packets"). So the last row of the table is not quite what was kept.

## TLS and metrics

Sixteen pipelined connections sent 400,000 requests a second on such a machine, and every node's metrics were read once a second. The figures are all
servers' CPU, in µs a request.

| | Plain | With TLS and metrics | Cost |
| --- | --- | --- | --- |
| Two batchers | 7.24, 7.83 | 8.47, 8.83 | 17%, 13% |
| Two sidecars | 7.89, 7.99, 7.87 | 8.01, 8.49, 8.84 | 2%, 6%, 12% |

One run with batchers did not start, so that row has two. **Over TCP the aim is missed.** A sidecar encrypts only between nodes, and met it in two runs of three.

In a profile, AES-GCM was 4.5% of the servers' time. The rest is mostly copies: rustls copies each byte into its buffer and out of it, and we copy
it once more. We removed a `memset` of 0.75%. Its unbuffered interface would save those copies, and has not been tried.

## The library, used in the ordinary way

`examples/concurrent.rs` has 4,000 tasks share one `Namespace`. On a busy machine it took 6.3 and 6.2 µs an operation, and now takes 2.4 and 2.2.

- Each call woke the client's worker, and tokio runs a woken task next. The worker now lets the other ready callers go first, so that
  they share a packet. System time fell from 1.2 µs to 0.1.
- A burst of callers overflowed a queue of 256, and each then set a timer. The queue now has room for a window.
- Every operation built the whole routing state machine, and decoded its own command several times. A first attempt to one partition now needs none of it.
- One buffer takes the command out and brings the result back, and a slab replaces a hash map.

On the quiet 8-core machine it then took 0.73, 0.69 and 0.93 µs an operation, and the load generator 1.01, 0.94 and 1.03. **So the aim is met,** though the
two do different work: the generator also draws paths and checks answers, and its mix has lists. `scripts/figures.sh library` compares them.
A program needs a window as large as its concurrency, and the default is 1,024.
