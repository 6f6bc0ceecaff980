# Fewer packets and wake-ups

**The problem.** The kernel took 40% of all CPU, and [switching and waking a sixth](winning-back-the-tail.md). We expected busy threads that nap, and longer pauses between batches, to win most of that back.
**They did not.** Near the peak they save a few percent, because the pauses had already grown there. They save more at a middling load, where they cost latency.

## What limits the production settings

One volume, TLS and three replicas, with 6 million files, on 32 quiet AMD EPYC cores. This is the calmest of six trials at 1.1 million a second, from the nodes' own metrics and `/proc`.

| | |
| --- | --- |
| Lanes; replicas' event loops; checkpoints and audits; journals | About 8, 2, 1.8 and 0.3 cores |
| The generator; batchers; unbatchers; acceptors; proxy leaders | 4.7, 1.8, 1.7, 1.4 and 1.1 cores |
| Slots | About 800 a second, so the log's pauses were near their longest |
| Packets from clients; all writes to sockets | 17,000 and 150,000 a second |

- **The lanes are the limit.** At 1.6 million the busiest replica thread was over 90% busy in every trial, while the mean lane took little over half a core.
- **Renames between partitions are about 40% of the lanes' time,** though they are 1.8% of the operations. That is scaled from a profile with one replica, on a busy machine, where each took about 46 µs. Looking up the locks of plain writes is another 8%.
- **Most writes to sockets were answers.** A packet of requests came back in about seven: for each shard its reads, its writes and its transactions, and more whenever a lane answered early.

## The sweep

`205f1bff` and its parents let a file set each pause in a running cluster. Each figure is one trial of 3 s of the mix, with 4 million files, at 2.6 million a second.
The first cluster slowed as it aged, from 8.9 to 9.6 µs an operation with nothing changed, so only differences in one role mean much.

| Change, alone | Result |
| --- | --- |
| Event loops of the log and the replicas nap for 300 µs | Nothing |
| Batchers nap for 500 µs | Nothing |
| Unbatchers nap for 1 ms; for 2 ms | 0.1 core; 0.4 cores in the unbatchers, and as much in the generator |
| A lane waits 5 ms for the others, not 1 | 0.3 cores in the unbatchers, and as much in the generator |
| Fixed pauses of 1, 2 or 4 ms between batches | At most 0.3 cores, in the acceptors |
| Journals sync every 20 ms | Nothing |
| Shorter scheduler slices, an idle priority for checkpoints, or a higher one for all else | Nothing beyond the noise |
| Most of those together, on fresh clusters, twice | 8.5 µs against 8.8 |

Setting TCP's congestion control from BBR to CUBIC was not permitted on that machine, so it is untested.

## What was kept

- **Corking.** A busy endpoint holds a pipelining client's answers for up to 2 ms. Unlike a nap, that delays no link and no client that awaits each answer, so it also suits a node that is batcher and unbatcher.
- **Lanes wait longer for each other after a large round:** up to 3 ms, and still 1 ms after a small one.
- **Pauses follow the load.** Rounds of reads and slots pause for up to 2 ms, in proportion to their bytes a second. This costs latency at a middling load.
- **A sidecar's gap between rounds grows** from 200 to 800 µs with its traffic.
- **An acceptor looks at its neighbours every 2 s,** not five times a second, while the disk has 32 GiB to spare. Those threads took 0.2 to 0.3% of all CPU here.

The first four were measured together, and the sweep above is the only evidence for each alone. These are single pairs on four cores of a very busy machine, whose tails mean nothing:

| µs of CPU an operation | Before | After |
| --- | --- | --- |
| The mix at 200,000 a second | 16.5 | 12.3 |
| Frontends through a sidecar, at 60,000 a second | 46.6 | 39.1 |

The median write rose from 3.2 to 5.4 ms in the first pair. Other work took more of the machine during both later runs, which also makes batches larger.

`42c5e3b4` and `205f1bff` then alternated three times on 32 cores, in trials of 2 or 3 s. **The host disturbed most runs.** The old build's processors waited 34, 0.4 and 286 s
for it, and the new build's 62, 337 and 9 s, in runs that were about twice as long. So compare the old build's second figure with the new build's third.

| | Old: µs an operation | New | Old: writes' median and p99, ms | New |
| --- | --- | --- | --- | --- |
| The mix at 0.8 million | 21.8, **22.8**, 14.2 | 18.8, 17.8, **16.9** | 5.5/13, **3.0/7.0**, 34/67 | 8.1/15, 8.3/60, **5.9/11** |
| At 2.6 million | 8.5, **8.5**, 8.5 | 8.0, 8.5, **8.2** | 25/47, **8.3/19**, refusals | 31/53, 16/29, **15/27** |
| At 3.2 million | 7.7, **7.5**, 9.4 | 8.2, 7.7, **7.0** | 145/268, **19/78**, refusals | refusals, 28/92, **16/44** |
| Frontends at 0.5 million | 45.4, **45.2**, 30.3 | 43.9, 30.9, **43.7** | 20/50, **11/39**, 139/375 | 12/42, 124/324, **8.9/27** |

**A higher peak is not shown.** At a quarter of the peak, a quarter of the CPU is saved and the median doubles. Corking alone took the unbatchers from 1.6 cores to 1.2 at 3.2 million, and the median from 16 to 18 ms, in one pair.
At that rate the event loops and the lanes each waited 2 to 3 s a second for a processor, while 7 to 9 cores were idle. Yet giving each replica four cores of its own, and the generator eight, overloaded the cluster in both trials.
So did keeping idle cores from halting, in one. The generator's ten threads may have been the limit in the first. The trials of a gap between replicas' rounds were lost to the host.

## What was not built

Each share is of all samples in a profile with TLS and one spread volume, so it bounds the gain.

| Idea | Share | Why not |
| --- | --- | --- |
| Requests stay raw bytes at the batcher | About 2% decodes and encodes them | The batcher must still read each head |
| Payloads shared between links | 0.8% | With TLS each link encrypts its own copy anyway |
| Messages that borrow their frame | 1% | A small message would keep a large buffer alive, outside the memory limit |
| Direct I/O for votes | About 1.3% | The mark would need a second wait for the disk in each commit |
| The node collects each lane's part at once | | It would split answers into more packets, which is the opposite of what helped |
| Batches at 1,000 creates a second | | A create wakes about 25 threads, and the servers take 1.2 cores. Half a core needs pauses of about 3 ms, which would slow a few clients that each await an answer |

`rustls` copies each byte three times, which is 1.8%. Its unbuffered interface might save one of those.

## Each part alone

Three builds of `c61fa44f` ran in turn on 32 cores, three times, with the mix over 2 million files in trials of 3 s. Each cell gives the p99 of writes in ms for the three runs, and then the median µs an operation.
The host disturbed the first run of the two variants most, and all of theirs more than those of the first build.

| Millions a second | All four changes | Without the longer pauses | Without those, corking and the lanes' longer wait |
| --- | --- | --- | --- |
| 0.8 | 7.8, 8.4, 8.3; 16.1 | 9.4, 6.7, 7.3; 21.9 | 8.4, 5.6, 6.9; 22.7 |
| 2.0 | 15.0, 13.4, 12.6; 10.2 | 20.8, 19.5, 13.0; 10.2 | 26.7, 11.2, 10.7; 10.6 |
| 2.6 | 41.5, 25.3, 23.0; 8.7 | 54.0, 31.7, 26.9; 8.6 | 47.9, 27.3, 28.5; 8.8 |
| 3.0 | 293, 93, 45; 8.1 | refusals, 64, 50; 8.0 | refusals, 37, 74; 8.3 |

No build held 2.6 million. The pauses are the whole saving at 0.8 million, and the other two save about 4% at 2 million. Together they add about 2 ms to the median write at both rates.
We kept them, because they save a quarter of the CPU at a moderate load and stay far within the limit there. They do not help towards a p99 of 5 ms at 2 million.

## Against `766c1b1c`

`766c1b1c` and `a2a87d77` alternated three times on 32 AMD EPYC cores, with the commands of [the page of figures](../docs/performance.md#method). The later commit also has transactions, the index of leases,
request metrics, the new planner and more checks of memory. The host was noisier than in [the last comparison](cost-of-format-4.md). No run is left out, and no answer was wrong.

| Millions a second, with p99 within 20 ms | `766c1b1c` | `a2a87d77` | Ratio of the medians |
| --- | --- | --- | --- |
| The mix | 2.40, 2.88, 2.64 | 2.40, 2.64, 2.40 | 0.91 |
| Production settings | 1.10, 1.03, 1.03 | 0.72, 1.10, 0.77 | **0.75** |
| Frontends | 0.30, 0.43, 0.36 | 0.43, 0.62, 0.48 | 1.32 |
| The log alone | 4.06, 3.75, 4.06 | 5.50, 5.50, 4.69 | 1.35 |
| Replicas' cores while one volume spreads at a million a second | 11.2, 10.9, 11.0 | 11.9, 12.4, 12.5 | |
| Writes' p99 meanwhile, ms | 46, 240, 73 | 89, 74, 121 | |

**The file service is still slower than it was.** The replicas still take 13% more CPU, so the additions have used up what the [cheaper checks](cheaper-checks-of-memory.md) saved.
The host withheld 5.2% of the CPU in the run of 0.72 million, but only 0.9% in that of 0.77, which missed the limit at 0.83 million with a p99 of 53 ms. The cause of that tail is not known.
The old build refused 38,170 requests in its second run of spreading.
