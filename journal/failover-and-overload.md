# Failover, overload and full disks

The pressure signal and the throttle under "Overload" were replaced by [One design for flow control](one-flow-control.md).

The fault tests allow a minute to recover, so they cannot tell 0.3 s from 30 s. `gridlog drill`
measures it. All figures are from one 32-core machine that was busy with other work (load average 100
to 190), with the drills at a raised priority. Each is from one run, so they are rough.

## One node fails

`gridlog drill failover --rate 20000`, default layout, 100,000 files. The longest wait for a write /
for a read, in ms, of the worst of 16 clients. *Deaf* and *mute* are cut off one way. A *stranded*
node is cut off from the nodes but not from its clients. A *slow* one has that many ms added each way.

| | batcher | leader | proxy | acceptor | replica | unbatcher |
| --- | --: | --: | --: | --: | --: | --: |
| killed | 21 / 20 | 175 / 19 | 61 / 64 | 23 / 21 | 213 / 19 | 42 / 37 |
| frozen | 310 / 309 | 236 / 23 | 105 / 104 | 25 / 19 | 220 / 215 | 327 / 313 |
| cut-off | 314 / 314 | 226 / 16 | 116 / 118 | 28 / 24 | 23 / 18 | 313 / 303 |
| deaf | 322 / 317 | 488 / 25 | 114 / 105 | 25 / 27 | 209 / 215 | 317 / 311 |
| mute | 310 / 308 | 226 / 26 | 115 / 114 | 22 / 20 | 214 / 211 | 312 / 310 |
| stranded | 403 / 411 |  |  |  |  | 314 / 316 |
| stranded-deaf | 115 / 422 |  |  |  |  | 322 / 317 |
| stranded-mute | 415 / 416 |  |  |  |  | 23 / 17 |
| slow-20 | 55 / 92 | 89 / 46 | 110 / 56 | 27 / 23 | 53 / 53 | 54 / 54 |
| slow-200 | 313 / 315 | 256 / 25 | 117 / 113 | 24 / 26 | 207 / 211 | 319 / 315 |

The worst client's median write latency in ms, before the fault → from 1 s to 2 s into it. It
includes the relay.

| | batcher | leader | proxy | acceptor | replica | unbatcher |
| --- | --: | --: | --: | --: | --: | --: |
| killed | 9 → 5 | 8 → 8 | 11 → 14 | 7 → 8 | 11 → 10 | 12 → 11 |
| frozen | 9 → 5 | 10 → 11 | 11 → 8 | 10 → 9 | 9 → 8 | 12 → 11 |
| cut-off | 6 → 5 | 8 → 5 | 8 → 7 | 6 → 7 | 8 → 8 | 5 → 8 |
| deaf | 6 → 6 | 9 → 7 | 6 → 6 | 6 → 7 | 9 → 9 | 8 → 9 |
| mute | 8 → 6 | 6 → 6 | 5 → 4 | 10 → 9 | 8 → 9 | 10 → 7 |
| stranded | 8 → 10 |  |  |  |  | 11 → 7 |
| stranded-deaf | 8 → 7 |  |  |  |  | 9 → 8 |
| stranded-mute | 8 → 7 |  |  |  |  | 7 → 9 |
| slow-20 | 6 → 6 | 6 → 9 | 7 → 6 | 9 → 9 | 7 → 6 | 6 → 9 |
| slow-200 | 8 → 5 | 9 → 9 | 7 → 5 | 10 → 10 | 8 → 6 | 8 → 7 |

The longest wait as a node came back was 214 ms. With 8 million files the gaps are the same:

| | batcher | leader | proxy | acceptor | replica | unbatcher |
| --- | --: | --: | --: | --: | --: | --: |
| killed | 36 / 26 | 199 / 24 | 24 / 17 | 25 / 26 | 218 / 207 | 76 / 41 |
| frozen | 311 / 312 | 184 / 15 | 118 / 106 | 28 / 22 | 213 / 209 | 311 / 310 |
| deaf | 317 / 318 | 485 / 20 | 119 / 116 | 39 / 20 | 213 / 210 | 311 / 312 |

The worst gap was 586 ms with `--plain` (a deaf leader), and 349 ms for the acceptors and batchers of
`--grid 2x2 --write-quorum 2 --shards 2 --unbatchers 0 --tls`.

**A stranded unbatcher** took 772 ms here, and 1.4 s had been seen. It answers pings, so its clients
could only wait for longer than any failover and then guess. Now, when a client says hello and no
replica has been heard, the unbatcher pings a few; if none answers it sends its clients away: 314 ms.
A client that is sent away while its results are late now resends at once, which took a **stranded
batcher** from 508 ms to 403 ms.

## Overload

`gridlog drill overload --seconds 6`, on 8 cores. It narrows one part, finds the most that gets
through, and offers 2.5 times that. Eight quiet clients work beside the load and retry nothing.

| Narrowest part | Offered | Writes answered, of the usual | Largest node | Quiet: refused | Quiet: write p99 |
| --- | --: | --: | --: | --: | --: |
| Replicas on one core | 477k/s | 140% | 137 MiB | 1 of 1,302 | 137 ms |
| The same, `workloads/noisy.toml` | 405k/s | 139% | 134 MiB | 0 of 1,607 | 129 ms |
| The log, at 2 MB/s a link | 235k/s | 105% | 104 MiB | 0 of 2,620 | 278 ms |
| Batchers and unbatchers on one core | 2,165k/s | 104% | 181 MiB | 0 of 2,821 | 63 ms |
| Every node on one core | 199k/s | 83% (75% of all operations) | 123 MiB | 54 of 615 | 543 ms |
| The same, on another core | 255k/s | 104% | 144 MiB | 27 of 800 | 358 ms |
| The same, `workloads/noisy.toml` | 227k/s | 130% | 118 MiB | 7 of 1,269 | 214 ms |

Above 100% means that the usual rate was underestimated: what a shared core could do varied from
minute to minute. In the 1.5 s after each overload, at half the usual rate, 98% or more was answered
and no quiet client was refused. With every node on one core, one run missed the 80% and quiet clients
lose up to 9% of their first attempts.

**With the log as the narrowest part, the cluster collapsed**: 60% of the usual rate at only 1.5 times
the load, and still refusing afterwards. Each fix uncovered the next.

| Change | At 2.5 times the load |
| --- | --- |
| A proxy repeated payloads on a full link, because pings overtake them and showed no delay. It now goes by how long rounds take, and waits while earlier slots are still being chosen. Admission throttles a lasting overload | Seconds without a write, 12 elections |
| 2 MiB in voting was a second of work, which the leader took for a hole, and each new ballot voted on it again. The window is now what gets through in a few round trips | No elections and 86% of the writes, but latency swung between 40 and 590 ms, and quiet clients had 700 refusals in 3,569 |
| Pressure was the age of the queue, which is old news. It is now the queue's size over the rate at which it drains | Steady, but at 450 ms, and 67% |
| Reads counted towards a client's share of writes, so half of all writes passed as quiet. Each kind now has its own shares | 77%, and no quiet client refused |
| Batchers moved batches from the proxy with the longer queue to the other, and both logged them: 6,648 resends. A batch now stays while its proxy is getting through | 102%, 95 resends |

The first throttle was a mistake. It had one allowance for reads and writes, and raised it by 3% a
window, so after a stall it refused most reads for seconds. It now ends after half a second without
pressure. With the replicas as the narrowest part, quiet clients had 33 refusals in 858 before the
throttle, and from 1 to 14 in about 1,300 with it.

## Full disks

`unshare -rm gridlog drill full-disk --seconds 8 --rate 200000`. Each node has a tmpfs, which is kept
full. At the end all nodes are killed, and the history and the digests are checked: nothing was lost.
In every case `status` named the nodes and the reason.

| Full | Longest gap, writes / reads | Once there was room | What clients were told |
| --- | --: | --: | --- |
| One acceptor | 139 / 136 ms | 11 ms | Nothing |
| One replica | 18 / 25 ms | 9 ms | Nothing |
| Every replica | 10 / 12 ms | 12 ms | Nothing |
| Every acceptor | 7.8 / 3.0 s | 130 ms | Writes: unknown for those in flight, then unavailable. Reads: overloaded |

**Reads mostly stopped while every acceptor was full.** I guessed that they waited behind slots that
nobody could vote on, and had proxies take no slot while no column answers. The gap grew to 7 s, so that
was dropped. Scripts later showed two causes, and each needs its own remedy:

- Proxies kept taking slots for writes. Each became a hole below the leader's ticks, which watermarks name.
  A proxy now takes none while no column has a write quorum with room.
- A value that one acceptor took before it filled must be proposed again, and nobody would vote for it.
  A full acceptor now gives up to 3 MiB of its 4 MiB reserve to values from earlier ballots.

In two runs of the drill, at 100,000 and 200,000 a second on a busy machine, every read was answered, with
a longest gap of 352 and 412 ms. Writes took 857 and 561 ms to resume, which was
[the client's doing](bugs-found-by-review.md#the-slow-return-from-full-disks). Reads still stop if more than
3 MiB was half voted, and a partition in the middle of a command for two stays held until there is room.

## Not solved

- **A cluster that is starved of CPU keeps electing.** `gridlog chaos --tls --seed 1`, at a lowered
  priority on the busy machine, had a gap of 26 s before these changes and 18 s after, with over 20
  elections. At the usual priority, four runs had gaps of 1.7 to 4.4 s, faults included. All passed their
  checks.
