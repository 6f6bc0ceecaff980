# A sidecar that is behind

At [full size](the-whole-target.md), 4.2% of all requests failed at the frontends. We had put that down to the sidecar's one event loop, which ran 62% of the time on a calm host.
Earlier work had [refuted](sidecars.md#how-the-bytes-travel) io_uring, and found no gain in [polling less often](mailboxes.md#what-stands-in-the-way) or in longer rounds. It proposed to move the polling and the posting to threads.

## What the records showed

A loop that is merely full gets cheaper as it falls behind, since each turn then brings many requests. This one got dearer. These are spans of 25 to 60 s, on hosts that were each offered 130,000 requests a second:

| The host | Withheld, % | Requests a second | Reads a second | The loop, µs a request | The generator, µs a request |
| --- | --: | --: | --: | --: | --: |
| Calm | 5 | 130,000 | 134,000 | 5.2 | 13 |
| The same host, later | 14 to 16 | 113,000 to 121,000 | 9,000 to 11,000 | 7.4 to 8.0 | 22 to 25 |
| Another, starved | 64 | 79,000 | 7,800 | 5.5 | 18 |

**So a host that lost only 15% was overloaded in each of three spans, over three minutes.** All its 1,000 connections waited for a turn, for about 100 ms each. That is a metastable failure. The records have no profile, so its causes come from the code:

1. A mailbox held 1 KiB of requests and 5 KiB of answers. The rest went by socket, and so did everything after it until the reader had caught up.
2. A mailbox was closed after 100 ms without a turn, although its client was only waiting.
3. The sidecar polled only while it made 10,000 reads a second. A backlog has fewer and fuller reads, so it passed for a light load, and every mailbox was closed.

On one machine, a sidecar that was stopped for 8 ms in every 10 spent 68% of its loop's time in the kernel, against 26% without the stops.

## The change

A connection's page has 32 KiB, of which 8 are for requests, and is copied by words and not by bytes. A client that has posted leaves the list of those that are polled until its turn, and its mailbox stays open.
Idleness is counted in polls, so that a stall closes nothing, and a backlog counts as load. No message, right or order changes. **The parts were not measured apart.**

Both builds ran at once, each with a cluster of its own, on six cores of a machine whose load average was 150 to 280. So they were starved by compilers, and no latency from them means anything.

| Offered a second | The loop's µs a request, before | After | Carried, after over before |
| --- | --- | --- | --- |
| 2,000 | 62.6 | 62.8 | All |
| 20,000 | 8.0, 8.1 | 8.5, 7.2 | All |
| 65,000 | 4.3 | 3.4 | 1.43 |
| 130,000 | 4.4, 2.6, 2.9, 2.6 | 2.8, 2.3, 1.9, 2.1 | 1.35, 1.20, 1.39, 1.24 |

One more pair at 20,000 had 5.2 and 4.2, but there the new build's whole cluster got half the CPU of the other, and refused 5%.

## On quiet cores

**The aim was twice the rate, and it is missed.** Each build had 16 cores, 1,000 connections and TLS, and its event loop had a core of its own. Each figure is a trial of 3 s. The later build also has a cheaper batcher. No answer was wrong.

| | `0f92fe7e` | With this change |
| --- | --- | --- |
| Answered a second, of 600,000 | 400,000, 377,000, 367,000 | 476,000, 456,000, 417,000 |
| Refused, of 390,000 in 3 s, with three busy loops on that core | 19,000, 26,000, 13,000 | 4,000, 15,000, 13,000 |
| The same, of 600,000 | 64,000, 42,000, 48,000 | 11,000, 21,000, 8,000 |

So a full sidecar carries 1.2 times as much, and a starved one refuses less. We did not find out why both refuse some at 130,000 a second, with a median of 15 ms.

**The figure for frontends did not gain, and may have lost.** On 32 cores, with three servers and eight sidecars, alternating searches with trials of 3 s held these millions a second.
The candidate also had other changes to the batcher, the heap and the lanes. In its third run the host withheld 109 s of CPU, and about 3 s in each of the others.

| | `0f92fe7e` | The candidate |
| --- | --- | --- |
| Frontends | 0.83, 1.05, 1.05 | 0.89, 0.89, 0.50 |
| Production settings | 1.98, 1.98, 1.80 | 1.80, 1.80, 1.80 |
| The mix over 1,000 volumes | 1.69, 2.40, 2.64 | 2.40, 2.64, 1.80 |

No sidecar is behind in a trial that holds, so this change had nothing to gain there. Its larger mappings need more lines of the page tables, which could cost a little. That was not measured apart.

**The known cost** is memory. A client can touch 32 KiB where it could touch 8, and keeps it until it leaves.

## What did not help

- **Ringing the bells on a thread** whenever a round answers 32 clients. At 20,000 a second the sidecar took 2 to 20% more CPU, in three pairs. It still does that only from 80,000 reads a second, or when it is behind.
- **Threads that poll, decode and post** were not built. In the loop's profile under a backlog, the mailboxes and their framing now have about a fifth, and TLS has 3%, since local connections drop it.
  Decoding is 1%. The rest is admission, batching and the links, which one thread must do. So threads could give at most 1.3 times, and each hand-over would cost the cache misses that it saves.

## What stands in the way

- **The host itself.** At 130,000 a second a calm host used 2.9 cores: 1.65 for the generator, 0.9 for the sidecar and 0.3 for the tunnel. One that loses 64% got about 2. No sidecar can mend that.
- **The loop's profile is flat.** No function has over 6%, and most of it is misses on each connection's state and on the pages that another core has just written. The [limit](mailboxes.md#the-limit) is about 2 µs, which it reaches only under a backlog.
- Beyond that, a host needs a second sidecar, which is a second event loop with links of its own.
