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

