# Rehearsing three zones between machines

## The questions

These were written before any machine was borrowed. One machine cannot answer them: its nodes share one disk, one kernel and 32 cores, a lost zone frees cores for the other two,
and six replicas of 160 million files leave it no room for a load.

1. **Does one sixth of the main job hold between machines, with each shard at its full size and load?** That is 2 shards of 3 replicas, 320 million files in one volume, 5,000 connections
   through 6 sidecars, TLS, and 650,000 operations a second. How many cores does each role take, and how far is the p99 from the floor?
2. **What does a lost zone cost at that load, and do its replicas catch up when it returns?**
3. **Do relays and home replicas work between small machines,** with delay and loss, and when the leader and 2% of the machines die? They start above 64 replicas, so about 130 machines of one core are the fewest that show it.

The answers decide what must be mended before the runs at full size, and whether their scripts work.

## A sixth of the main job

`c84851ec` ran on 27 shared virtual machines with 114 cores and a round trip of 2 ms, for 15 minutes. Each zone had two acceptors, a leader with a batcher, and a proxy leader on 2 cores each,
and two replicas with 4 lanes, a spare and two frontends' hosts on 6 cores each. No fault hit the frontends' hosts, so the whole load went on. Loading the files took 266 s, and a replica was then resident in 10 GiB,
or 67 bytes a file. Each row is one run, and pairs are for writes/reads. No answer was wrong.

| Run | Median, ms | p99, ms | The floor's p99 | Refused | Service lost |
| --- | --- | --- | --- | --- | --- |
| 100,000 a second, for 10 s | 12/8 | 37/15 | 23 ms | 0 | 0.00 s |
| 542,000 for 40 s. One generator missed its start | 18/14 | 75/77 | 25 ms | 0 | 0.08 s |
| 650,000 for 140 s. The leader's zone loses power for 30 s | 19/14 | 55/36 | The ring broke | 0 | **0.18 s** |
| 650,000 for 60 s | 20/14 | 58/45 | 93 ms | 0 | 0.08 s |
| 650,000 for 90 s. The leader's zone is cut off for 25 s. Later a proxy leader dies, and then another zone freezes for 3 s | 24/15 | 487/179 | Not timed | 91,342 | **3.7 s** |

- **One host sets each tail.** In the second run, a frontends' host that lost 18% of its time had a p99 of 100/101 ms, and the other four had 35 to 51 for writes. In the last run one host lost 16.5 s of service, and the other five lost 1.0 to 1.2.
- **At 650,000 a second the nodes took 20.8 cores:** replicas 11.0, sidecars 7.2, acceptors 1.4, proxy leaders 1.0. The load took 11.6 more.
- Histories that were recorded during both runs with faults were linearizable: 111,841 attempts, and 39,641 beside 2,124 range transfers. Their longest gaps were 253 and 387 ms.
- The grid shrank 11 s after the cut, and grew again within 4 s of each return.

### What it found

1. **The replicas were not compared in three of the four runs that tried.** An audit of 11 GiB probably takes about as long as the 15 s that the generator allowed, and `gridlog verify` allowed 20. Both now allow more for a larger state. The one comparison that finished came after the loss of power, and the replicas agreed.
2. **A returning replica took over 65 s to serve.** It read its snapshots for 21 s, and replayed 101,000 slots for 31 s, since the end of the import was still in its journal. It then applied about 2,500 slots a second while the log grew by 750. Its peers were not harmed.
3. **The old leader of a zone that had been cut off deposed the working one** as soon as it was back. The slowest answer of that second took 362 ms.
4. **All the refusals came from the freeze,** when one proxy leader of three was left.
5. **Every second had an answer of 60 ms or more,** even on the calmest host, whose reads had a p99 of 27 ms in that long run. We suspect renames between partitions.

We also got two things wrong in the scripts. The ring that times the floor must avoid the zone that is to fail. And the first generator needs time between runs to compare the replicas.

The second and third have since been addressed: see [healing](healing.md).

## 129 machines of one core

`3d71b830` ran with TLS for 7 minutes: 48 sidecars, 23 shards of 3 replicas, 3 proxy leaders, a grid of 3 × 2, and 3 leaders with a batcher each. All was well 4 s after the start. Each sidecar's machine also ran a generator,
with the mix spread evenly over 1,000 volumes. **The machines were far worse than the first ones.** A machine's one core also runs its network tunnel, and the hosts withheld up to 30% of it. Each row is one run of 12 to 25 s. No answer was wrong, and the replicas agreed after each.

| Offered | Conditions | Writes, reads answered a second | Median, ms | Reads' p99 | The floor's median and p99 |
| --- | --- | --- | --- | --- | --- |
| 40,000 | | 8,400 of 9,200; 30,800 | 231/54 | 184 | 25, 207 |
| 400,000 | | 12,200 of 92,000; 308,000 | never/67 | 279 | 26, 86 |
| 100,000 | A round trip of 4 ms, and 1% loss | 9,300 of 23,000; 77,000 | never/87 | 341 | 43, 130 |
| 40,000 | `fan_out = 16` and `messages_per_second = 5000` | 8,800; 30,800 | 243/52 | 297 | 25, 93 |
| 400,000 | The same | 17,500; 309,000 | never/40 | 273 | 24, 90 |
| 100,000 | The same. The leader and two replicas lose power | 11,400; 77,200 | never/48 | 282 | 29, 99 |

A seventh run was stopped before it reported, to change those settings. In the last run the longest gap between answers was 200 ms, and a history of 906 attempts was linearizable. Its own few clients waited up to 1.9 s.

**Reads kept up, but writes stopped at 10,000 to 17,000 a second.** The proxy leader's machine was 7% idle, though the node itself got only 12% of its core. It chose about 35 slots a second, and meanwhile received over 5,000 messages
and sent over 9,000. An acceptor cast 40 votes a second, and handled about 5,000 messages each way. A sidecar hedged a fifth of its reads. The two settings hardly changed those counts.

That build also had [a fault that could multiply pings](bugs/disagreeing-proxies-multiply-pings.md), which was found minutes later. We do not know whether it struck here. The simulator [puts most of those messages down to hurried pings](large-clusters.md#machines-whose-packets-are-dear), which now obey `messages_per_second`. That has not run on real machines. These 129 held 132 nodes, so they did count as a large cluster.

We had ignored our own [sizing](../docs/sizing.md), which gives proxy leaders and acceptors 4 cores. The run at full size must follow it.
