# Large clusters

With 512 sidecars and 150 shards, a write took 31 ms at 1% of the peak, though no node was short of CPU. [The baseline](growth.md) shows why: each role
pauses in proportion to its messages, and those grew with the cluster. A thousand real processes never served.
[The manual](../docs/internals/architecture.md#large-clusters) describes the three mechanisms that were built. This page has their figures and the choices.

## What each step gains

Each cell is one deterministic run of `gridlog-sim growth` at 39,000 requests a second: writes' p50/p99 in ms; the same for reads; messages a second; links.
Each row adds to the one above.

| | 124 sidecars × 37 shards | 512 × 150 |
| --- | --- | --- |
| Before | 8.6/14; 4.0/8.2; 1.13 million; 32,237 | 31/55; 18/35; 2.12 million; 352,063 |
| Relays | 3.9/7.0; 2.1/5.1; 1.18 million; 31,495 | 6.8/22; 7.4/19; 2.13 million; 325,664 |
| Gathered watermarks | 3.9/6.1; 2.7/5.3; 1.13 million; 31,495 | 6.0/9.1; 3.3/5.4; 2.09 million; 325,749 |
| Home replicas | 4.0/6.1; 2.7/5.4; 0.63 million; 13,159 | 6.0/9.1; 3.4/5.3; 1.34 million; 81,195 |
| The final thresholds and pauses | not run | 6.1/9.3; 3.6/6.0; 1.25 million; 81,067 |

At the peak of 3.9 million a second, 512 × 150 gave writes 8.5/13.3 and reads 6.5/10.4, with 11.3 million messages a second. Flow control held back 0.001% of
the requests after a step from nothing, and the busiest node took 0.69 cores. That run was made before the last row's change, and takes over 12 minutes.
Idle, that cluster went from 275,600 messages a second and 267,357 links to 64,775 and 25,915. On 60 nodes all figures stayed the same, to the last message.

## Real processes

These are three alternating runs of `scripts/growth.py 250 1000 --rate 5000 --seconds 3` on a quiet virtual machine with 32 cores. "Direct" is the same program with `--set fan_out=9999`.

| | 250, direct | 250 | 1,000 |
| --- | --- | --- | --- |
| Start, s | 1.2 to 1.7 | 1.0 to 1.2 | 7.6 to 11.3 |
| Idle: connections | 18,404 to 18,807 | 3,537 to 4,580 | 35,465 to 37,931 |
| Messages a second | 75,493 to 77,293 | 19,408 to 20,379 | 84,345 to 85,632 |
| Cores | 4.6 to 6.0 | 1.8 to 2.0 | 7.6 to 9.0 |
| At 5,000 a second: messages a request | 83 to 94 | 35 to 37 | 96 and 106 |
| Cores | 18 to 23 | 13 to 16 | 29 and 30 |
| Writes, best and worst run | 88/274; 624/1,523 | 3.9/8.5; 5.5/11.3 | collapsed |
| Longest write as one sidecar joins; as 200 do | | 32 to 65; 30 to 53 | not reached |
| Election, ms | | 117 to 120 | not reached |

**A thousand processes now start and stay calm, but collapse under that load.** In one run, loading the files did not end within 53 s. In the other two, the load generator had no percentile to report.
The connections rose to 215,000 and 245,000, so nearly every home was doubted, and each leader node had 30,000 messages a second.
[That has since been explained and fixed](bugs/large-cluster-collapses.md).

## Choices

**The thresholds were first half as high, and that was wrong.** The census test failed: with 39 replicas a relay had 39,819 messages a second, where a replica of 21 had 22,716.
With 70 batchers, gathering raised the busiest node from 58,152 to 75,104. So a batcher that gathers now pauses for twice what its proxy gets, and senders and relays pause for at least 20 messages.
With those pauses, gathering gave 124 sidecars reads of 3.5/6.7, against 2.1/5.1 with relays alone, so the thresholds were doubled too.
That gives up a small gain: at 45 × 13, relays and homes had writes of 4.1/5.4 against 4.5/6.3 and 40% fewer messages, though the busiest replica had 36% more.
The census test now stays below the thresholds. `no_role_of_a_large_cluster_grows_faster_than_designed` covers the sizes above them.

**Marks, and not pools, judge relays.** The first plan gave each sender a pool of three candidates for each group. That means three times the pings, on a second connection that says nothing of large messages.
**The relay, and not the replica, asks for direct delivery.** A replica that hears nothing cannot tell a cut link from an election, so every election would have made all replicas ask at once. Neither alternative was built.

**A relay holds what nobody waits for.** Otherwise every slot costs a message at every replica. Its gain was not measured alone.
It costs a read two crossings if its replica must ask the relay to hurry, and a broadcast record, such as the opening of a session, up to 10 ms.

**Reports are messages of their own,** sent in the same round and on the same connection as the reads. So is the confirmation of reads. Putting them inside the reads and answers would lower the count of messages, but saves no packet.
Answers do not free a window either. A least window at a home that keeps up was enough to stop the holding.

**No batcher probes unused shards.** Connections are never closed, so even a slow probe would open all 76,800 in the end.

**A change of membership** made the leader of 994 nodes send and receive 61 MB a second for half a second, a proxy 24 and an acceptor 12. Those are now 4.8, 5.4 and 3.6.
In the simulator, some joins held writes for about 60 ms, because a probe overtook the membership. TCP cannot do that. With connections in order, the longest write on 250 nodes takes 12 ms.

## An independent review

It read the relays and the gatherer against the rules for stale reads, votes of another log or epoch, and bounded queues, and found no wrong answer. It ran 3,000 fresh seeds of `--large`, 1,000 with `--healing` and 200 with `--outages` too.
The scripts caught all four planted bugs. Both kinds of watermark assume that a process never draws a ticket twice.

## The peak, and beyond

Each row is one simulated run, with flow control on and a step from no load. The share held back is of all requests since that step, about a second earlier.

| | Writes | Reads | Messages a second | Held back |
| --- | --- | --- | --- | --- |
| 512 × 150 at 3.9 million a second | 7.7/11.5 | 6.4/10.1 | 8.8 million | 0.000% |
| 300 × 100 at 39 million, with 64 proxies and 20 columns | 9.4/14.4 | 11.2/17.5 | 13.9 million | 0.7% |
| 512 × 150 at 6.5 million, from 100,352 clients in three zones | 9.0/12.5 | 7.9/11.5 | 15.4 million | 7.6% |
| 512 × 150 at 39,000, in the 1.5 s after the `failures` | 14/301 | 14/128 | 1.4 million | 0.013% |

The third row is from a build that still [paused for false lateness](bugs/large-cluster-collapses.md#mistakes-on-the-way). In the last, 17 of 58,405 requests were refused or had no answer half a second after the count.
The third takes 20 minutes and 20 GB.

- **Confirmations inside answers** took the peak from 11.3 to 8.7 million messages, and left its p99 at 13.4 ms. They save no packet.
- **Shorter pauses** then took that p99 to 11.4 ms. A batcher that gathers no longer pauses for the network before a write, and a proxy pauses for at most 3.5 ms on that account. The leader's messages rose from 23,000 to 31,000 a second.
- **Five million messages are out of reach.** A sidecar has 39 reads a second for each shard, so a message carries 1.1 of them. Reads and answers alone are 6.3 million.
  Routing reads through the relays' groups would come near 5 million on paper, but adds two crossings and gives each router about 100,000 messages a second. It was not built.

## Twice the capacity

These have 66 sidecars, and about 57% of the requests are answered. Cells are reads' p50/p99 in ms. Flow control aims for a queue of 40 ms for a lone tenant, and a batcher may hold a request for 50 more.

| | One shard, direct | Two shards, with homes |
| --- | --- | --- |
| Before | 156/360 | 142/384, and 89/119 while doubts still pinged |
| A replica counts as stuck only after 300 ms, and a batcher stays at a home that keeps up | 142/317 | 75/166 |
| Work in inverse proportion to delay | 62/88 | 82/114 |

All batchers turned to the idle replica together, and gave it every window. Our guess that they forgot their reads at the others too soon was mostly wrong, and that margin was taken back after the last row.
Without it, and with the rarer pings of the next section, the first column is 95/115.

## Machines whose packets are dear

On 129 virtual machines of one core, a packet cost about 100 µs, and writes stopped at about 10,000 a second. A proxy received 5,400 messages a second and sent 9,400.
Only a batcher's ping has two answers, so about 4,000 of those were pings. The proxy was slow, so the windows were full, so all 48 sidecars hurried their pings.

The simulator shows the same with `--message-micros 100`, at 48 × 23 with 3 proxies, 100,000 requests a second and `delay`. Cells are writes' p50/p99 in ms, or the share that failed.

| `messages_per_second` | Before | Pings get a quarter of it | The rules of a large cluster | Both |
| --- | --- | --- | --- | --- |
| 20,000 | 100% | 85% | 79% | 147/329 |
| 5,000 | 100% | 259/307 | 96% | 56/110 |
| 2,500 | 100% | 40/58 | 74/131 | 38/60 |

The share for pings was kept. It has not been tried on the real machines.
`407bdb2f` also began those rules at 65 members, and not at 130, but failed the census test and was taken back. The busiest replica of 100 nodes then had only 17,374 messages a second,
while that of 200 stayed at 24,198, which is more growth than the test allows. A lower `fan_out` has the same effect.
The acceptors are full next, with watermarks. The setting should be about a quarter of the messages that a machine can handle, and [congestion control](congestion.md) has since made that unnecessary.

## Not done

- Payloads over 256 KiB still leave the short path. At ten times the peak, so few do that their messages are under 0.5% of all.
- Every replica still gets the header of every batch, so its work grows with the batchers. At ten times the peak, a relay's event loop is nearly full.
- At 2,000 requests a second, 250 simulated nodes send 43 messages for each. Nearly half carry the log, since each write has a slot of its own.
- A volume still has at most 480 partitions. [That is enough for 10 billion files](../docs/sizing.md#ten-billion-files-in-one-volume), and more would need wider transactions.
