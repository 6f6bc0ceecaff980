# Where the time goes at full size

## The question

This was written before any machine was borrowed. One machine cannot hold three copies of 2 billion files, and its nodes share one kernel, one disk and no network.

The only run at full size, in [proving it at scale](proving-it-at-scale.md), refused 8.7% and did not record what the machines were doing.
**At the peak on 2 billion files, are the machines busy, is it the tail of a few slow ones, or do they mostly wait for each other?** The answer says which speed work comes first.
The run uses the 36 servers that the target allows, where the earlier one had 64, so it also says whether those are enough.

## Before the speed work

**The machines mostly waited, and most of the harm came from how they coordinate.** The servers' own threads took 57 of their 288 cores while 16% of the requests were refused.

`fc5e80c7` ran once, on 66 shared virtual machines with a round trip of 2 ms. Their traffic passes through a tunnel, one thread on each machine's own cores.
Six servers of 8 cores each had an acceptor, a proxy leader and a batcher that stands in for sidecars, and three of them a leader. Thirty had a replica with 6 lanes, in 10 shards of 14 GB.
Thirty frontends' hosts of 6 cores had a sidecar and 1,000 connections each. TLS and the planner were on. `scripts/fleet` ran it, and made the tables.

**The hosts were very bad.** The floor's median was 26 ms and its p99 186 ms, where the last run had 11 and 51. No answer was wrong, and all 30 replicas agreed after both trials.

| Phase | Half, 90% and all had finished in | The limit | How the limit was counted |
| --- | --- | --- | --- |
| Loading 2 billion files | 581, 600 and 638 s, of 30 loaders | About 350 s | At the best, the six proxy leaders took in 170 MB/s and sent six times that, with their tunnels 60% busy. At that rate the load would have taken 590 s, and with full tunnels 350. Its first 100 s ran at a fifth of that rate |
| A zone's replicas serve again after a kill | 43, 88 and over 120 s, of 10 | 11 s | 11 GB of checkpoint, read at 1 GB/s, which is assumed. One replica read its snapshots in 16 s, and then replayed 122,000 slots for 22 s |

| Requests | Median, ms | The slowest 1% | Refused | The limit |
| --- | --- | --- | --- | --- |
| 3.9 million a second for 240 s | Writes never, reads 118 | Refused | 18% | One lap of the floor: a median of 26 ms and a p99 of 186 |
| Its first 76 s | Mean of those answered, 179 | Refused | 24%, and 93% of the writes | |
| Its last 140 s, with the stand-ins frozen | Mean of those answered, 166 | Refused | 16%, and 36% of the writes | |
| 1.95 million for 180 s. A zone's nodes are killed after 62 s | Writes never, reads 90 | Writes refused, reads 768 | 18%, and as much before the kill | A median of 25 ms and a p99 of 184 |

In those last 140 s, the machines spent their time like this. Each cell has the values that half, 90% and all of them were within.

| | 6 log machines | 30 replica machines | 30 frontend machines |
| --- | --- | --- | --- |
| Computing, % of its cores | 9, 12, 12 | 16, 21, 33 | 34, 41, 44 |
| In the kernel, mostly sending, % | 25, 28, 28 | 15, 18, 20 | 38, 42, 43 |
| Withheld by the host, % | 8, 18, 18 | 14, 53, 64 | 7, 26, 57 |
| Idle, % | 51, 60, 60 | 52, 61, 67 | 16, 22, 26 |
| Its busiest thread runs, % | 66, 77, 77 | 38, 43, 65 | 73, 80, 82 |
| Its disk is busy, % | 18, 23, 23 | 11, 37, 48 | 0 |
| Sent, MB/s | 136, 216, 216 | 17, 38, 67 | 26, 27, 28 |

| What a request waited for | Median, ms | p99, ms |
| --- | --- | --- |
| Its sidecar to read its socket | 3, 39, 61 | 81, 252, 420 |
| The log to choose its batch | 79, 86, 105 | 255, 260, 323 |
| Of which the vote's sync | 0.4 | 4, 7, 7 |
| A read's watermark | 14, 16, 40 | 55, 64, 130 |
| Its replica to reach that watermark | 22, 27, 681 | 156, 233, 2,086 |
| A round of the lanes | 4, 17, 59 | 31, 121, 186 |

The lanes took 36 cores and the replicas' other threads 15, the log 6, the sidecars 40, and the load 69. The tunnels and the kernel's threads took 73 more.

### Why the last were last

1. **Clients left healthy sidecars, and did not come back.** Within 70 s, 3,300 of the 30,000 had moved to the six batchers that stand in. Those ran at 95 to 100%, and their 50,000 packets a second filled the tunnels of the machines that also carry the log.
   A batch then took 220 ms with the proxy leaders 15% busy. It happened again at half the rate, so it feeds itself. Freezing the stand-ins sent the clients home, and ten times as many writes were answered at once. Putting stand-ins beside acceptors was our own choice, and made it worse.
2. **Leadership went round in circles:** 45 ballots in the first minute, nearly all handovers from one late leader to another.
3. **The log's window shrank.** Even with the stand-ins frozen, every sidecar refused 9,000 to 13,000 requests a second, whether its host withheld 1% or 41%. A batch took 80 ms, which is about the window's horizon. That fits what a drill of stalls on one machine had shown, and does not prove it.
4. **One shard had two starved replicas,** whose hosts withheld 54 and 64%. The shard also had twice the mean load. Its third replica took 510,000 requests a second and refused 160,000, with its event loop 86% busy and its lanes at most 38%. The planner did nothing.
5. **The frontends' hosts were nearly full,** at 28 µs a request for the load and the sidecar together, half of it in the kernel. A sidecar's one thread for sockets ran 73 to 82% of the time.

So the order of work is the clients' failover, the window and the handover, and then the cost of a request at the frontends. The lanes matter on one machine, but did not here.

The cluster cost 174 core-hours.

## After the speed work

The question, written before the machines were borrowed again: **with the clients' new failover, the window that allows for stalls, the new handover and the cheaper lanes, do the same 36 servers carry the peak, and what is next in the way?**
The layout and the scripts are the same. Fifteen machines [could not answer it](window-on-real-machines.md).

**They do not. The peak was 8.7% refused where it had been 18%, and half of it 1.2% where it had been 18%. The log's bytes are now in the way.** The hosts differed, so these are two single runs and no ratio.

`7b07ad73` ran, which lacks only the rule that takes a standing queue off the window's allowance for stalls, and the loader's slow start. No answer was wrong, the replicas agreed after both trials, and a history of 26,860 attempts across both was linearizable.
One log machine lost 55% of its CPU to its host during the peak, and another 30%.

| Phase | Half, 90% and all had finished in | The limit |
| --- | --- | --- |
| Loading 2 billion files | It failed once, and took 23 minutes with our help. [See below](#the-import-starved-itself) | About 350 s |
| A zone's replicas serve again after a kill | 38, 43 and 43 s, of 10. Before, 43, 88 and over 120 | 11 s |

| Requests | Median of writes and reads, ms | The slowest 1% | Refused | The limit: the floor's median and p99 |
| --- | --- | --- | --- | --- |
| 3.9 million a second for 240 s | 313, 151 | Refused | 8.7%: 31% of the writes and 2% of the reads | 13 and 59 ms |
| 1.95 million for 180 s. A zone's nodes are killed after 62 s | 117, 78 | Writes refused, reads 544 ms | 2.6% before the kill, and 0.5% after | 26 and 150 ms |

At the peak, with the values that half, 90% and all of the machines were within:

| | 6 log machines | 30 replica machines | 30 frontend machines |
| --- | --- | --- | --- |
| Computing, % of its cores | 11, 13, 13 | 14, 19, 25 | 30, 32, 34 |
| In the kernel, mostly sending, % | 24, 27, 27 | 14, 17, 17 | 38, 40, 40 |
| Withheld by the host, % | 11, 55, 55 | 10, 35, 52 | 7, 18, 29 |
| Idle, % | 49, 62, 62 | 59, 70, 78 | 24, 28, 33 |
| Its busiest thread runs, % | 70, 75, 75 | 36, 41, 49 | 56, 61, 91 |
| Its disk is busy, % | 17, 25, 25 | 17, 31, 53 | 0 |
| Sent, MB/s | 170, 278, 278 | 21, 31, 68 | 27, 28, 28 |

| What a request waited for | Median, ms | p99, ms |
| --- | --- | --- |
| Its sidecar to read its socket | 1, 2, 130 | 62, 122, 448 |
| The log to choose its batch | 110, 118, 129 | 495, 756, 897 |
| Of which the vote's sync | 0.4, 1.3, 1.3 | 7, 31, 31 |
| A read's watermark | 18, 22, 24 | 65, 103, 108 |
| Its replica to reach that watermark | 70, 83, 109 | 369, 448, 1,405 |
| A round of the lanes | 5, 15, 22 | 32, 109, 125 |

The lanes took 27 cores where they had taken 36, for a little more work. The load took 59 where it had taken 69.

### What was mended

- **No client left its sidecar.** No batcher that stands in had more than five connections at any sample, where they had had 3,300 together.
- **Leadership changed less:** 42 ballots in 240 s, against 60 in the first 76 s before. That is still far too many.

### What stands in the way

1. **The log's bytes.** The proxy leaders took in 182 MB/s for 646,000 writes a second, which is 280 bytes a write where [sizing](../docs/sizing.md) assumes 160. They sent 1,111 MB/s, since each byte goes to three acceptors and three replicas.
   On the log's machines the tunnel's one thread ran 57 to 75% of the time, on hosts that withheld up to 55%. A batch waited 110 ms, which is eight floors, with the syncs at 0.4 ms. We take that for a queue on those links, and have not shown it directly.
   The whole peak would need 1,550 MB/s. One write in eight was a transaction, whose votes are logged too.
2. **Slots outgrew the short path.** There were 273 a second, of 670 KB each. So 82% were relayed, and each stall of a proxy leader held up the log.
3. **Reads wait for the log.** A watermark covers slots that are still on their way to the replica, so reads waited 70 ms there, where they had waited 22. The wider window has bought its writes with that.
4. **The slowest tenth of the frontends' hosts** lost 24% of their CPU against 8% for the rest, and were refused twice as often. The others were refused too, so the tail of hosts is not the main cause.

Next to try, in this order: more log machines and fewer replicas among the 36, since the replicas are 59% idle; slots that stay within the short path; and fewer bytes for each write, above all for a rename between partitions.

### The import starved itself

The first load stopped after three minutes, with 4 GB loaded, when every loader timed out. The log carried 300 MB/s, of which 20 to 33 were kept. The replicas had answered 73,590 imports with "again", for 18,554 that ran, and all of those that we then watched were at the home shard.
The earlier run had the same phase, with 187 MB/s logged and 31 kept, and left it after about two minutes. The wider window probably made it worse. With seven or eight loaders in place of 30 the load ran at 250 MB/s, so we started the rest one at a time.
[The bug's page](bugs/many-imports-starve-their-escrow.md) has the cause. The loaders now begin slowly, which has not run on real machines.

We lost four more minutes by pausing loaders for 40 s, after which they had died. The cluster cost 262 core-hours.
