# Congestion control

Every pause assumed that a machine can handle several times `messages_per_second`. On [machines whose packets are dear](large-clusters.md#machines-whose-packets-are-dear) it cannot, and writes stopped.
A lower setting helped, but nothing found it. [The manual](../docs/internals/architecture.md#large-clusters) describes the feedback that now does.

## What it gains

Each cell is one run of `gridlog-sim growth --conditions delay`, and gives writes' p50/p99 in ms. A message costs 100 µs at each end.

| Sidecars × shards; requests a second | Before | The first version | With the final thresholds |
| --- | --- | --- | --- |
| 8 × 2; 8,000 | 11/14 | It does not apply | It does not apply |
| 27 × 8; 20,000 | 128/230 | not run | 55/99 |
| 48 × 21; 40,000 | All failed | 75/207 | 54/114 |
| 48 × 23; 40,000 | 311/458 | 35/56 | 24/43 |
| 160 × 40; 50,000 | not run | 327/576 | 58/167 |

Real machines of one core were full at about 3,500 messages a second each way. So these runs of 512 × 150, with 16 proxies, charge 150 µs, and 35 µs at the log's machines of four cores.
They were made before the final thresholds, which differ little at this size.

| Requests a second; columns | Conditions | Writes | Reads | Failed |
| --- | --- | --- | --- | --- |
| 50,000; 4 | `delay`, without congestion control | 266/495 | 323/528 | 160 of 24,942 |
| 50,000; 4 | `delay` | 43/105 | 32/86 | 0 |
| 200,000; 2 | `delay` | 39/147 | 26/46 | 0 |
| 200,000; 2 | `rough` | 44/340 | 34/340 | 0 |
| 200,000; 2 | `failures` | 48/466 | 39/196 | 26 of 300,182 |
| 200,000; 2 | `join` | 43/474 | 24/441 | 295 of 200,178 |

The final code gave the third row 36/105 and 25/44. At the peak, with messages of 10 µs, the build before the last fix below gave writes 7.6/10.9 and reads 6.2/9.3, with 8.7 million messages a second.

The relays are 96 to 99% busy, because only a queue lengthens the pauses. Twice the gain gave the third row 47/90 and 32/61, and left the relays as full. We kept the lower gain, since real hosts add queueing of their own.

## Choices

These three were rejected on paper.

- **The node's own lateness** already lengthened pauses. But a proxy with four cores is not late while it swamps a relay with one.
- **The whole round trip** would slow a cluster whose zones are far apart. So only its excess over the shortest counts. A route that grows longer counts for about 10 s for each millisecond.
- **One price for the cluster,** set by the leader, needs new messages, and would let one slow node slow all.

## What went wrong on the way

- **The first version stretched only pauses and pings.** With twice its gain, 48 × 21 lost 12% of its writes: replicas kept asking the leaders and proxies for slots that were only late. So the back-offs of a large cluster now also apply to a congested one.
- **Pings alone missed full acceptors** at 160 × 40, since a batcher pings those every 2 s. Watermarks now count too.
- **One paused peer could raise the median to its limit,** with the pongs that it had held back. An independent review found that. One peer now never raises it twice in a row.
- **A hundred nodes at first tolerated only 1.3 ms.** By their floor, shared machines queue for about 3 ms while half idle.
- **A proxy's pings to all replicas queued behind each other.** Only real processes showed it. At 500 requests a second, 160 of them on four cores had writes of 31/140, against 3.8/15 without congestion control, while reads' median stayed under 1.5 ms.
  Pools of over 16 peers no longer count. Writes then took 14/39 and reads 8/32, on a much busier machine. These are single runs, and **do not show that nothing is left of that loss.**

## Four remedies that acted by chance

Each has a script, but none was measured alone.

- **The leader gave way to a calmer standby.** On 149 real machines it did so twice in 13 s. A large cluster's leader is always the busier node, so it now stays until it is twice as late, plus 10 ms. We suspect the same of the stray elections among 1,000 processes, which were not run again.
- **A proxy that reached 449 replicas was avoided** beside one that reached 450. A group now counts whole if any member could be its relay.
- **The loss of one proxy moved most batchers to new ones,** over routes that may take seconds to open. Rendezvous hashing moves only its own.
- **A busy replica asked its relay to hurry every 10 ms.** It now asks for up to 160 ms at a time.
