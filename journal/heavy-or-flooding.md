# Telling a heavy tenant from a flood

Replaced by [One design for flow control](one-flow-control.md).

## The problem

[At first](charging-tenants.md), batchers limited every tenant once a second one was active, to a rate that kept queues under
1 ms. But a cluster under honest load has longer queues than that. With a second tenant that read five times a second,
batchers refused 1.1 to 2.2 million of 8 million requests, which the previous release had served. And the limit did not even
protect a quiet tenant: 13 or 14 of the drill's 24 attacks made its p99 more than three times longer.

**How it was missed.** No test asked that a heavy tenant be left alone, and all latencies came from an overloaded machine.

## The options

| Option | Why not, or why |
| --- | --- |
| Allow a longer queue | Any limit that honest load fits under lets a flood keep the same queue |
| Only serve the light tenant first | Batchers and lanes do that. The log has one order, so it cannot |
| Limit a tenant once admission control refuses it | By then the queue is 50 ms. Kept for floods that pace themselves |
| Exempt certificates for all volumes | Done, since their holders can delete everything. It does nothing for other heavy tenants |
| **Limit a tenant whose sockets are never empty** | Chosen. Rates do not tell the two apart, but a backlog does, within milliseconds |

An honest tenant has a backlog too after a pause, so work that is served without one earns an allowance for catching up.
A mistake must not be permanent, so a limit is lifted once the backlog is gone. As only floods are limited, the limit could
become tighter: it starts at its floor, allows one round trip of queue and not four, and follows replicas' deferred reads.

## Figures

All are from a quiet 32-core virtual machine, in three alternating runs. "Before" is `9901b07`.

`larchmont` at 2 million a second for 4 s, on 2 million files, with `--shards 2 --replicas 2 --lanes 4 --batchers 3 --unbatchers 3`.
With TLS, a second tenant is active. This rate is near the machine's limit, and its host was short of cores at times, most of
all in the third run of "after". So the p99s vary widely.

| | Refused | p99 of writes/reads, ms | Server µs an operation |
| --- | --- | --- | --- |
| TLS, `06ad6d2` | 0, 0, 0 | 18/12, 51/36, 19/14 | 9.6, 9.7, 10.1 |
| TLS, before | 2,188,193, 1,125,430, 1,183,929 | over 1% refused | 12.2, 11.8, 11.6 |
| TLS, after | 0, 0, 8,576 | 18/12, 19/23, 83/113 | 9.8, 10.6, 10.0 |
| TLS, after, with the exemption switched off | 0, 0, 35 | 20/14, 15/18, 71/65 | 10.1, 10.7, 10.2 |
| No TLS, `06ad6d2` | 0, 0, 0 | 42/25, 44/11, 10/7 | 8.3, 9.1, 10.0 |
| No TLS, after | 0, 0, 0 | 11/7, 9/6, 32/23 | 9.3, 10.2, 8.8 |

No batcher limited the tenant in any run of "after". Those refusals came from ordinary admission control.

`gridlog drill hostile-tenant --seconds 2`: how many times longer the quiet tenant's p99 became. When calm it is about 3 ms
for writes and 1.4 ms for reads. The worst under attack was 138 ms before, and is 22 ms after.

| Attack | Before | After |
| --- | --- | --- |
| membership | 1.7, 1.4, 1.4 | 1.3, 1.5, 1.5 |
| hello | 3.3, 3.0, 1.5 | 3.1, 2.6, 2.9 |
| denied-orders | 1.6, 1.9, 1.5 | 1.9, 2.0, 1.7 |
| denied-reads | 3.0, 4.5, 3.6 | 3.4, 3.2, 3.5 |
| attach | 4.6, 3.3, 2.7 | 2.9, 2.8, 2.2 |
| tiny-frames | 1.7, 2.3, 1.8 | 1.9, 1.9, 1.9 |
| unfinished-frames | 29.9, 18.1, 24.2 | 2.1, 2.3, 2.0 |
| handshakes | 1.7, 1.5, 1.6 | 1.5, 1.8, 1.6 |
| stats | 8.7, 10.8, 11.2 | 2.5, 2.8, 2.7 |
| deep-paths | 2.9, 2.0, 3.0 | 2.3, 1.9, 1.9 |
| short-lists | 20.9, 17.2, 20.9 | 5.0, 3.3, 3.0 |
| long-lists | 12.3, 13.3, 13.0 | 4.4, 5.1, 6.2 |
| unread-answers | 38.8, 37.1, 34.3 | 15.7, 12.5, 14.5 |
| writes | 9.4, 10.2, 9.5 | 5.1, 5.4, 4.7 |
| deep-writes | 3.1, 4.8, 4.2 | 7.2, 3.5, 4.5 |
| large-writes | 1.9, 2.4, 2.0 | 2.3, 2.5, 2.0 |
| cross-volume | 1.3, 1.8, 1.4 | 1.6, 1.6, 1.4 |
| feed-scans | 9.0, 10.4, 8.6 | 2.7, 2.7, 2.7 |
| feed-pages | 6.3, 6.7, 6.5 | 5.3, 5.9, 6.1 |
| renewals | 0.5, 1.4, 0.6 | 2.5, 1.4, 1.7 |
| stored-results | 3.3, 3.9, 3.2 | 2.2, 2.6, 2.2 |
| sessions | 1.4, 1.3, 1.5 | 1.5, 2.3, 2.4 |
| fill | 73.1, 85.9, 76.4 | 6.6, 5.4, 6.6 |
| all at once | 80.9, 14.3, 44.9 | 5.7, 5.3, 6.5 |

## Wrong guesses

- **We blamed handshakes** for the 45 ms beside thousands of connections. But Linux doubles a process's table of file descriptors
  on demand, and the accepting thread waits each time. Sizing it at the start took `unfinished-frames` to 3 or 4 ms.
- **Refusing a flood at full speed** seemed harmless, since tenants take turns. In two trials the slowdown beside `stats` was 5.4
  when refusals could take a whole core, and 1.6 at a quarter. So the full speed is used for only 200 ms in 5 s.
- A bucket forgave any debt beyond a second of its rate. At a very low rate that was less than its burst, so it limited nothing.

## What is left

**The aim of three times is not met.** 10, 9 and 8 of the 24 attacks miss it. [A later entry](what-a-quiet-tenant-waits-for.md)
isolates several of the causes below, and has newer figures.

- A flood looks honest until it has spent its first allowance. In trials, nearly all slow requests beside `long-lists` and `writes`
  came in the first 0.2 to 0.6 s, and in so short an attack those set the p99. A quarter of the allowance did not help, and would refuse
  honest bursts. `short-lists`, `feed-pages`, `deep-writes` and `fill` may have the same cause, but that was not shown.
- `unread-answers` is slow throughout. It opens thousands of connections, and sends too little on each to have a backlog. Whether
  its handshakes or its long answers do the harm was not isolated. Nor was the cause for `denied-reads` and `hello`.
- A tenant that paces itself just below what the cluster can carry is an honest heavy tenant by these rules, and others share its
  latency. One import still holds a lane for up to 16 ms.
- A tenant that has been idle, and sends far more than 15,000 requests at once on a few connections, is taken for a flood until it catches up.
