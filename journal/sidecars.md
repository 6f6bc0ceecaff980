# A batcher on each frontend's host

*[A later design](confining-keys.md) confines a sidecar's key, and replaces the check of the listener's user that is described here.*

A frontend sends about 130 requests a second, so each is a packet in and a packet out. A batcher's machine
ran out of packets at about 70,000 requests a second, the peak needed 82 such machines, and every request
crossed the network twice before and after the real work. A [sidecar](../docs/sidecars.md) moves the batcher to the
clients, so that only batches cross the network.

Unless it says otherwise, a figure here is from one 8-core virtual machine that ran the load and the sidecar, with
1,000 connections, 130,000 requests a second and TLS. That is one host's share of the peak. A second machine had the
servers, and three more had one batcher each. Runs lasted 3 s, and the hosts withheld under 8% of the CPU.

| Clients use | Carried | Writes, p50/p99 in ms | The sidecar, µs a request | Its batching thread |
| --- | --- | --- | --- | --- |
| The three remote batchers | 65,000 and 90,000 | the backlog grew | | |
| A sidecar with one thread | all | 22/35 and 21/34 | 7.7 | 100% busy |
| A sidecar with two I/O threads | all | 7.0/14 and 6.1/11 | 13 | 57% busy |

The load generator took 17 µs a request, so the two together need four of the eight cores.

On a second set of machines, one sidecar carried 200,000 a second with a p99 of 23 ms, and 260,000 with 34 ms. Its batching thread was then
71% busy. On the first set, 300,000 a second had failed badly: 115,000 were answered and the rest refused, though no
role was over 53% busy. We did not find out why.

## How the bytes travel

One thread played both ends of many connections, in rounds of 64 requests and answers of 128 bytes. So this is the cost
of the system calls, without any wakeup. The figures are µs of CPU for a request at the server's end, as the range of three runs on a busy
32-core machine.

| | 1,000 connections | 9,000 |
| --- | --- | --- |
| TCP on loopback, epoll | 2.2 to 2.5 | 3.7 to 3.9 |
| TCP, io_uring with multishot receives and batched sends | 2.3 to 2.5 | 4.0 to 4.3 |
| **Unix socket, epoll** | 1.5 to 1.7 | 2.2 to 2.5 |
| Unix socket, io_uring | 1.5 to 1.7 | 2.3 to 2.7 |
| Shared memory, with an eventfd each way | 0.4 to 0.5 | 1.0 |

**io_uring gained nothing,** though it replaced 129 system calls a round with 2. We had expected a third. Entering the kernel is
cheap. The time goes on the socket's own work and its cache misses, which io_uring does just the same.

**Shared memory would save about 1.2 µs at each end.** On that machine the real sidecar and the real generator took 10 µs each, so that
is an eighth. It needs `unsafe` code that reads memory which a tenant can write, and three descriptors for a connection. It was not built.

A Unix socket has one trap. It reports that it has room each time its peer reads, so a poller that also waits for writes, as
tokio's and mio's do, wakes twice for each request. Both ends now wait for room only once the socket has been full.

## Several cores

| Option | |
| --- | --- |
| Several batchers on the host | It works, and is what a host with over 20,000 clients does. But each has its own link to every replica, acceptor and proxy leader, and its own packets |
| Threads that decode and admit requests | Tenants' accounts, turns and backpressure would all have to be shared between threads |
| A pool that the event loop hands each round's reads to, and waits for | Every round would wait for the slowest thread, on a host that is short of CPU |
| **Threads that read ahead and write behind** | Chosen. They know only sockets, so the event loop's rules are unchanged |

Only the first and the last were built. The threads cost CPU: 13 µs a request against 7.7. Part of that is only that a full
thread never sleeps. The event loop keeps its first 32 clients for itself, so a few pipelined connections pay nothing.

## Finding it

| Option | Why not |
| --- | --- |
| A path such as `/run/gridlog` | It needs root to make, and leaves a stale file after a crash |
| Comparing the members' addresses with the host's own | A name lookup for every member, in every process |
| Every batcher listens locally, and no mark in the membership | Other hosts' clients would use it too, and then a frontend's host that stalls holds them up |

So the membership marks sidecars, and a client tries the abstract socket of each. A miss costs a few system calls. The mark is
a variant of `Role`, which left the format of memberships and backups as it was.

## Who is at the other end

The kernel tells each side the other's user. Mapping users to tenants would have been a second set of credentials to manage,
so the two make the usual TLS handshake and then stop encrypting. The first design had the sidecar state its user inside TLS, for the
client to compare with the kernel's word. That protects only the client. A process that relayed the handshake would be found out,
but would by then hold a connection without TLS, under the client's name. So the client reports, and the sidecar decides.

A sidecar still holds a node's key. A lesser key would have to limit which tenants a batch may name and which messages a node may
send, at every receiver. That is not built, and [security.md](../docs/security.md#sidecars) says so.

## When it fails

The ordinary timers take 300 ms to leave a frozen node. A sidecar is no network away, so a session pings it after 25 ms
without an answer and leaves 50 ms later. In these runs of 7 s, the sidecar was frozen or killed and came back 2 s later. A gap is the longest time in which
none of the host's clients got an answer. The hosts withheld up to about 10% of the CPU.

| The sidecar is | Gap, ms | Refused, of 910,000 | p99 of writes, ms |
| --- | --- | --- | --- |
| Killed, with a packet for each request | 110 and 102 | 5,618 and 15,240 | a refusal |
| Killed, with packets spaced | 93 and 120 | 0 and 0 | 406 and 285 |
| Frozen, with a packet for each request | 95 and 86 | 4,458 and 7,848 | a refusal |
| Frozen, with packets spaced | 82 and 88 | 429 and 0 | 1,969 and 1,890 |
| One of two on the host, and killed | 6 | 0 | 225 |
| One of two, and frozen | 7 | 0 | 106 |

**We had guessed that the remote batchers would be the limit, and it was the host itself.** They were at most half busy, while the host could not send
more than 65,000 to 90,000 requests a second as single packets. So a session that has lost its sidecar, and whose answers take over 20 ms, now leaves
half of that latency between its packets. Requests then share packets until the network keeps pace.

**After a freeze, some sessions waited for all of its 2 s.** A process lets 32 sessions dial at once. Those that had got away soon tried
to return, and each such call held its turn until it timed out, so the others could not leave. Returns now get a quarter of the turns. A
test with 300 sessions fails without that, but the table has not been measured again since.

**Sessions fled from a sidecar that was only slow.** On a machine that was short of CPU, they took three slow pings as a reason to move, as they would
at any batcher. Their handshakes and packets then took more of the same CPU. A session now stays with a sidecar that answers at all. For a like reason
it waits four times as long before it blames its sidecar for a stalled cluster.

`gridlog chaos --seconds 40` passed with `--seed 1 --sidecars 1 --unbatchers 0`, and with `--seed 2 --sidecars 2 --tls`. The simulator has no sidecars. The
client's own tests, in simulated time, cover the choices above.
