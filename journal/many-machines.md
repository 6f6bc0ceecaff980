# The bottlenecks between machines, in turn

All of it ran on shared virtual machines with a round trip of 1.3 to 2 ms, whose packets pass through a
tunnel that has one thread on each machine. Clients were frontends, each sending 130 requests a second
on its own connection. Runs here are single and 6 s long, made to find things; pairs are p50/p99 in ms.
[The results](figures-on-many-machines.md) are elsewhere, and [batch sizes](fan-in.md) came first.

## 1. A connection that costs 309 µs a request

On one machine, 30,000 connections had held only 40,000 requests a second. We suspected the sessions'
pings, but the layout and the rate explain it. Three unbatchers on their own meant two connections a client,
and a third of the requests for one thread. Eight batchers with their unbatchers held 100,000 at 92 µs. A
connection that is used only three times a second still has each reply acknowledged by a packet of its own;
at 130 a second, a request is two packets, and costs 10 µs at the batcher and 13 at the client.

## 2. The limit of 20 ms

On 32 machines, 20,000 requests a second gave 8.9/25 for writes. So the limit was already missed with
nothing to do. On a larger cluster, we set each generator's own report beside the time that the hosts took
from its machine and its batcher's:

| Time taken from the batcher's or the client's machine | Pairs of machines | Reads at 45,000/s a pair |
| --- | --- | --- |
| Up to 2% | 14 | 10/23 to 15/31 |
| 3 to 9% | 5 | 14/28 to 15/40, and one of 15/140 |
| 16 to 42% | 5 | 13/51 to 37/77 |

A write crosses the network nine times and a read six, and each crossing wakes a tunnel and then a node
on a host that may have no core free. The cluster's p99 is the ordinary latency of its worst few machines.

Four other designs, on the same 32 machines:

| | 240,000/s | 490,000/s | 980,000/s |
| --- | --- | --- | --- |
| Clients on machines of their own, 8 batchers | 15/30 | 18/40 | |
| A batcher on each client's machine, 16 of them | 11/26, 11/23 | | 15/42 |
| The same with CUBIC in place of BBR | | | 16/53 |
| The same with batches five times as far apart | | | 22/61 |
| The same with every core kept spinning, so that none must be woken | 25/52 | | |

A batcher beside its clients takes two crossings out and needs half the machines, and it is a layout, not
a switch. But client and batcher then compete for cores, and the tail was no better. Spinning was the
worst idea: a host that is short of cores takes them away for longer from a guest that never rests.

We did not build a proxy that asks for its slot ahead of the payload. It would save one round trip of the
nine crossings, about 2 ms of 40, and a slot's [time](log-time.md) must not be earlier than its commands.

## 3. A lost packet

With 1% loss at 280,000 a second, writes took 18/122, and 0.2% were refused or timed out. Linux waits at least 200 ms
before it sends a lone packet again, and a lone ask or grant holds up the whole log. CUBIC changed nothing
(16/127). A floor of 10 ms, set for the whole machine, gave 14/41 with none refused.

Nodes now set that floor on their links. They leave clients' connections alone: the floor also shortens
the wait before an acknowledgement, and a client whose kernel lacks the option would be sent every last
reply twice. On 48 servers, 1% loss then took writes from 19/46 to 23/84.

## 4. A failover that looked like overload

Freezing the leader and two of three proxies stopped answers for 201 ms, and 58,676 requests were refused
that could have waited. The refusals began within 100 ms, before any queue could have grown. The third
proxy's slots were being chosen beyond the hole, so every replica reported that it was behind, and
batchers shed load. Lag is now measured against the *committed* slot. Once the hole was filled, the
reads that had waited for it also counted as a queue for the lanes; that wait now starts when the lanes do.

## 5. Slow clients that blamed their batcher

At 1.62 million a second the tail went from 85 ms to 386, and it was bad at every batcher. Two
had lost half their traffic, and for one of them it was the *client's* machine that was slow. A session
compared three bad pongs with one fresh pong from another batcher, which nearly always looks better. Now
it pings both at the same moment, and moves only if the new one answers first although it must also connect.
A scripted test shows the difference; that run was not repeated.

## 6. A load that was mostly copies

Loading 2 billion files from 56 generators put in 177 MB of state a second, with the proxies' network full. Each
generator kept 32 commands of 256 KiB in flight, so a command waited nearly two seconds, and was sent and logged
again. Six generators gave 355 MB a second. The parts now share one allowance.

## 7. The peak, on too few machines

The plan needed 193 machines and 35 could be had, so replicas, batchers and clients shared 28 of them.

| Trials of 8 to 10 s at 3.9 million | Writes | Refused |
| --- | --- | --- |
| Clients on every machine | 60/never | 2.6% |
| None beside the busiest volume, and replicas at a higher priority | 71/171 | 0.12% |
| The same with batches three times as far apart | 68/231 | 1.0% |

That volume's lane reported 97% busy while its process used one core in all, so it was waiting for a core.
The hosts took a tenth of these machines' time on average, and differently from one minute to the next. So the
last row shows only that fewer packets were no cure.

## 8. A collapse

The first run of failures at the peak had no gap over 160 ms for 105 s, and then fell apart. There were three causes.

- After the freeze the mean stayed at 300 ms, where it had been 90, and the tunnels went from 66% busy to 86%. We
  infer that sessions had left their own machine's batcher, so that their packets crossed the network. They
  bore that batcher a grudge for 30 s, and the overload drove out more. A session with a home now tries to
  return after 1 to 2 s, and then less often. In the same test, the mean was back a second after the freeze.
- The busiest volume's replica took 66 s to restart, 48 of them to replay over two minutes of its journal on one thread,
  and then hardly gained on the log. The likely cause was round trips, and
  [that is mended](restarts-and-catching-up.md).
- Meanwhile its shard had one good checkpoint, so nothing was trimmed. The acceptors filled, refused votes, and
  every overdue slot cost an election: 55 in 80 s. We had saved machines by giving shards two replicas,
  against our own documents. With a third for that shard, the disks did not fill.

Between the two runs the hosts grew busier, so the second refused more even before its first fault.

## 9. The busiest volume again

**Fan-out had undone the prefetching.** A lane overlapped the cache misses of one batch at a time. On one machine a batch
has hundreds of commands. At the peak, 56 batchers and 28 lanes leave one or two for most lanes, and about five for the
busiest. No profile on one machine could show that; we found it by doing the sum. A lane now looks ahead across all the
batches and slots of a round (`572884e`), in replay too.

A throwaway program gave one lane, with 6 million files, rounds of 512 operations cut into batches of each size. These
are the medians of three alternating runs on a busy machine, in nanoseconds for a `set_attr`/`stat`:

| Operations in a batch | 1 | 2 | 6 | 16 | 512 |
| --- | --- | --- | --- | --- | --- |
| Before | 2,608/1,596 | 1,799/914 | 1,346/583 | 1,155/464 | 1,108/435 |
| After | 1,552/526 | 1,531/533 | 1,390/497 | 1,688/612 | 1,350/529 |

Neighbouring runs differed by up to half, so only the first two columns mean much: a read costs a third to two thirds of what it did,
and now about the same at any size. A small cost for large batches is not ruled out. We had expected a gain at six, too.

**A slow replica cost its peer a minute.** With that change and [a window for catching up](restarts-and-catching-up.md), we ran
the volume by itself. One replica fell behind during the import, we do not know why, and read a peer's journal for minutes.
We killed that peer, by chance, and it took 83 s to load: lending had [stopped its compaction](checkpoints.md#what-went-wrong).
It then caught up at 2,800 slots a second, while the log grew by 900. The slow one had to copy 6.4 GB from the third instead,
which took 143 s with one fresh start. We did not find what held that copy to about 50 MB/s.

## Links, which still grow as a product

Each batcher has a link to each replica. We considered a tier between them, which would gather reads and answers as proxy
leaders gather writes, and did not build it. Its own nodes would grow in number with the traffic, and each would
need every replica, so it divides the product by a constant and no more. It would add two crossings to the six of a read, on a
network whose tail is [made of crossings](#2-the-limit-of-20-ms). Only clients that keep to a few shards would end the
product, and a frontend here may touch any volume.
