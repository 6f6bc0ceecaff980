# Shared memory between a frontend and its sidecar

A frontend sends 130 requests a second, so each is a write and a read on a Unix socket, and so is its answer. Earlier work found those four system calls to be over half of what a frontend's host spends.
It also [refuted io_uring](sidecars.md#how-the-bytes-travel), since the time goes on the socket's own work and not on entering the kernel. It guessed that shared memory would save 1.2 µs at each end, and did not build it.
**That guess was low.** It came from a loop with a warm cache. The saving is 4 to 5 µs at each end.

## The limit

A request must cross between two cores, and so must its answer. That is about five cache lines, at 100 ns each if nothing overlaps. A frontend that sleeps must also be woken, which takes one system call in the sidecar and a share of one `epoll_wait`.
Making and checking a request takes 0.6 µs, the library's own work about as much with a warm cache, and a batcher's 1 µs. So the limit is about 2 µs at each end, without the cost of switching to a sleeping process.

## Where it went

On four cores of a busy machine, with 615 connections, 80,000 requests a second and TLS. Shares are of the generator and the sidecar together, which took 13.6 and 13.0 µs a request.

| | In the kernel | Its own code |
| --- | --- | --- |
| The generator, with the library | 31% | 21% |
| The sidecar's I/O thread | 26% | 4% |
| The sidecar's event loop | 5% | 13% |

## The design

Each connection has a page with a mailbox for each direction. [`mailbox/mod.rs`](../crates/log/transport/src/mailbox/mod.rs) has the rules.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What goes through memory? | Only what fits: 1 KiB of requests and 5 KiB of answers. The socket carries the rest, in order | Rings that replace the socket. They would need wake-ups for room, and 256 KiB each to carry a loader or long pages as well as a socket does. A client could pin all of that |
| How is the sidecar woken? | It is not. Its mailboxes are open only while it polls them, which it does once it sleeps through its sockets' news anyway. A lone request goes by socket, as before | An eventfd for requests, which is a third descriptor |
| How is a client woken? | By an eventfd of its own | One for each process, or polling by a timer. The generator's thousands of clients would share those, and real frontends could not |
| How is that rung? | By a *read* with `RWF_NOWAIT`, which wakes those who wait to write | A write. Both processes share the descriptor's flags and counter, so a client could make it block. A pipe has a lock that its reader can hold |
| Who makes the page? | The sidecar. The client seals it against holes once it has mapped it, and the sidecar waits for that seal | The client. Even closing a stranger's descriptor can block |
| How is it agreed? | The descriptors come with the sidecar's reply, to clients that serve format 6 | Sending them to all. We had thought that an old client would merely discard them. But they end its read early, and it takes a short read for an empty socket |
| How are bytes copied? | One atomic byte at a time | `memcpy`, which is undefined behaviour if the other side writes meanwhile |

The mailboxes are below TLS, so the handshake and a client's rights are unchanged. The only `unsafe` code maps the page and finds two places in it.
An independent review attacked it with 370 clients that truncated, punched, scribbled and jammed, beside checked load and clients of 0.3.0. It found no wrong answer, crash or leak.
It did find that bells could take a quarter of a small limit on open files, so such a process now keeps only eight.

## What each change gained

µs of CPU a request. Except in the last row, these are from four cores of a machine whose load average was 20 to 130, with TLS and without link-time optimization, so no latency from them means anything.
*Together* means that both builds ran at once, each with a cluster of its own.

| Change | How it was run | Generator, before and after | Sidecar, before and after |
| --- | --- | --- | --- |
| Mailboxes | 60,000 a second, one run each | 11.1, and 6.8 | 10.6, and 5.6 |
| A pipeline asks tokio about its sockets only after one has woken it, and prefetches its mailboxes. The sidecar keeps polling for 100 ms after a stall | The same | 8.0, and 7.1 | 6.9, and 6.6 |
| The sidecar finds all who have posted before it serves any, and prefetches their state. Its table of credentials is hashed, and was a tree | Together, 40,000 a second | | 6.7, 5.6, 5.6, and 5.3, 5.5, 5.0 |
| The generator drives its connections from one task, which prefetches the next. **Only this is the generator's own gain** | The same runs | 7.5, 6.6, 7.5, and 7.0, 6.4, 7.0 | |
| All of them | Together, 40,000 a second | 12.7, 12.0, 11.5, and 6.8, 7.5, 6.6 | 8.2, 7.7, 8.1, and 6.1, 6.1, 5.9 |

At 40,000 a second the old sidecar uses no I/O thread, and a round's fixed cost is a large part of both figures. So there the two together take 0.65 of what they did, and **the aim of a half is met only under a heavier load.**

## On 32 quiet cores

With the first two changes, 4 million files, TLS, three replicas and a connection for every 130 requests a second. Each layout ran once, with trials of 4 s. No answer was wrong. Release 0.3.0 [held 0.5 million](figures-after-the-first-speed-work.md) on another day, at 44 to 50 µs an operation.

| Layout, and the generator's threads | Writes' p99 in ms, at so many million a second | µs an operation, with the load's |
| --- | --- | --- |
| Separate roles, 6 sidecars, 10 | 9.9 at 0.6, 22 at 0.75, 41 at 0.9, 62 at 1.05 | 22.6 at 1.05 |
| Three servers of 3 lanes, 6 sidecars, 10 | 91 at 0.8, 43 at 1.0, 238 at 1.2 | 22.3 at 1.0 |
| 4 lanes, 8 sidecars, 10 | 52 at 0.8, 55 at 1.0, 136 at 1.2, 454 at 1.4 | 22.9 at 1.0 |
| 4 pinned lanes, 6 sidecars, 8 | 51 at 0.8, 277 at 1.0 | 21.3 at 1.0 |
| 3 lanes, 8 sidecars, 12 | **17 at 0.8,** 27 at 1.0, 213 at 1.2, 305 at 1.4 | 23.4 at 1.0 |

At a million a second the generator took 7.5 to 8.0 µs a request, the sidecars 6.3 to 6.8, and the servers 8.5. Two layouts answered 1.4 million without a refusal.

## Sidecars that never used their threads

On real hosts with 130,000 requests a second, five sidecars of thirty ran their event loops at 85 to 95%, left their I/O threads idle, and refused their clients.
Sockets went to the threads from 80,000 reads a second. An event loop that makes its own system calls on a slow host never reads that fast: it falls behind, and each read then brings several requests.
It now also uses its threads whenever more sockets wait than one round serves. A test shows the rule, which has not run on those hosts.

## The pipelined generator

It was profiled again, at 1.85 µs a request with 200,000 a second on a thread. The kernel has 23%, and no function has over 4.2%. **Nothing was gained there.** `many-sessions.toml` already had 30,000 sessions.
An answer of over 4 KiB is now checked where it lies, which saves one copy of a long page and was not measured.

By reading the code, a long page is copied about nine times between its lane and a client on TCP with TLS, if the batcher is in the replica's process: into the lane's replies, the client's outbox, a TLS record, the kernel,
the client's read buffer, rustls's two buffers, the pipeline's buffer, and a frame that straddles two reads. A sidecar adds about eight. Three of the client's are inside rustls's buffered interface, and would need its unbuffered one.

## What stands in the way

- **The tail gives out first,** with 30% of the machine idle. Reads and writes have nearly the same p99, and the layout with the most threads did best.
  We guess that two threads which are each 75% busy share a core for tens of milliseconds, but have not traced it.
- **A read's median is 6 to 8 ms.** By the code it is a sum of beats and pauses: the generator's turn twice, the sidecar's round three times, its pause of 2 ms between batches of reads, the watermark, the slot and a round of the lanes.
- **Both ends are at three times the limit.** Their profiles are flat, and mostly misses on each connection's state, which has left the cache in the 8 ms between two requests.
- **Real processes were not measured.** Each must also be woken and switched to, which no transport saves. A trial with 200 processes only overloaded the busy machine.
- **A sidecar's event loop is now a host's limit.** At full size it ran 62% of the time for 130,000 requests a second, and filled up on hosts that lost a third of their CPU or more.
  We tried polling less often during a backlog, and a lower price for a mailbox's turn, so that a round serves twice as many. Together, that took 6.5, 5.7, 6.8 and 6.7 µs against 6.3, 6.0, 6.8 and 7.0, so it was dropped.
  The I/O threads could do the polling and the posting, which are about a quarter of that thread's own code. Until then such a host needs two sidecars.
