# What a request costs on the client's side

**The aim was to halve it, and it is missed.** The load generator, with the library, is 5 to 10% cheaper in the pipelined shape and 13 to 31% cheaper as frontends.
A sidecar with a usual host's load is about 20% cheaper.

Earlier studies had found that the generator takes a fifth to a quarter of a machine that also runs the servers, and that its profile is flat. With frontends,
a third of all CPU was the kernel's work for clients and sidecars. They refuted io_uring, and did not build shared memory, which would save
[about 1.2 µs at each end](sidecars.md#how-the-bytes-travel).

## How it was measured

On four cores of a machine whose load average was 30 to 110, with TLS, and for the table without link-time optimization. Runs a few seconds apart differed by up to 40%, so
alternating them showed little. Where the table says *together*, the old and the new program ran at the same time against one cluster, and their ratio then
repeats to a few percent. No rate or latency from these runs means anything.

| µs of CPU a request | Before | After | |
| --- | --- | --- | --- |
| Generator, pipelined, one split volume, 70,000 a second on a thread | 3.87, 3.75, 4.09, 3.74 | 3.50, 3.43, 3.76, 3.56 | Together |
| Generator, 230 frontends, 30,000 a second | 18.3, 18.1, 19.6, 19.1 | 15.3, 15.7, 16.7, 15.9 | Together |
| Generator, 2,500 frontends, 25,000 a second. The cores were overloaded | 24.3, 27.2, 25.0 | 20.9, 18.9, 18.4 | Together |
| Sidecar, 100 frontends, 13,000 a second | 23.8, 22.1, 27.2, 22.9 | 18.8, 18.9, 18.4, 20.5 | Alternating |
| 4,000 tasks on one `Namespace`, in a test build: the delivery in groups alone | 3.89, 3.75, 3.96, 4.18 | 3.80, 3.63, 3.90, 4.02 | Together |

The first three rows have the changes to the library and to the generator in one build. **They were not measured apart,** nor one by one.

## Where it went

| Share of the generator's thread, before | Pipelined | Frontends |
| --- | --- | --- |
| Kernel | 29% | 38% |
| Making and checking requests | 35% | 14% |
| The library's own code | 11% | 22% |
| Encoding and decoding | 7% | 2% |
| TLS | 5% | |
| tokio | 4% | 10% |
| libc, mostly copies | 5% | 10% |

No function of the library had over 3%. With frontends, the hot ones were those that first touch each of a session's dozen allocations, which have left the cache
in the 8 ms between two requests.

## The changes

**The library.**

- A result is decoded without building the whole `Response`. That had been done twice for each, once only to prefetch.
- rustls reads 4 KiB at a time. A buffer of 32 KiB under it, which exists only while it has bytes, saves those system calls.
- `Router::submit` no longer decodes the operation that it has just encoded.
- The pairs that a session seldom has are boxed, and a poll first prefetches the session and its buffers.
- A timer that is about to go off for nothing is put back.
- `Client` hands answers to their callers in groups, and reads all their channels first.

**The generator.** It sends a packet at once, where it woke the connection's task. It prefetches the next two connections, and the version that the next stat must not be below.
The requests for a seed and the checks are unchanged.

**The sidecar.** All clients beyond the 32nd used to go to an I/O thread. That cost 12.4, 12.0 and 13.1 µs a request at 45,000 a second, against 10.7, 10.7 and 11.0 without.
The event loop now keeps its sockets until it reads 80,000 packets a second. On real hosts of six cores with 130,000 a second, the one I/O thread was 75% busy and the first
limit, so there is now one for every three cores. That has not been measured there.

## What did not help

- **Sending at once, with no bound on a turn's packets.** A thread that was behind sent 1,024 packets before it polled a socket, which is our guess at why the median rose to as much as 400 ms on starved cores.
  A turn now has 64 at most. Two of three alternating runs still had a p99 of 300 ms, against 50 to 75 before, but runs together showed no difference.
- **Sleeping through answers from 8 requests a turn,** and not from 32: 13.8, 12.7 and 13.8 µs, against 13.9, 12.7 and 13.8.
- **A turn of 1 ms** saved the generator 8 to 19% at 100,000 a second on a thread, because its packets are twice as full. It was not kept: it adds up to
  1 ms to every latency, and fewer `--threads` fill the packets just as well. With frontends it gained nothing that showed.

## Many sessions in full packets

`clients.sessions` opens further sessions, which take turns at a thread's writes with one outstanding each. `many-sessions.toml` has 30,000. After a run the replica had 30,034 sessions
and 5.1 MB of results. Its CPU, as a multiple of the acceptors' in the same run, was 1.76 to 2.14, against 1.55 to 1.68 with `one-volume`.

A write with a caller's identity is normally anchored, which in a split volume often makes it a transaction. A frontend's own writes are not. So the generator sends only
the first attempt under such a session, unanchored, and never repeats it.

## What stands in the way

- **Frontends: four system calls a request,** two at each end, on sockets whose memory crosses between cores. They are about half of the cost at both ends. Only shared memory, with a sidecar
  that polls under load, can remove them. It needs `unsafe` code that reads memory which a tenant can write, and so a review of its own.
- **Pipelined: the cost of a turn.** A thread wakes with a cold cache, and sends one packet and reads a few. Give a thread 250,000 requests a second or more, so that its packets are full.
- **`Namespace`: tokio's tasks and channels.** With thousands of tasks, most of the profile is misses on their memory. `NamespacePipeline` has none of that.
