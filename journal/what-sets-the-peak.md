# What sets the peak on one machine

**The problem.** With 20 million files, production settings [missed their p99 at rates that held with 6 million](fewer-packets.md#against-766c1b1c). We expected a stall that grows with the state, and one lane far busier than the rest.
**We found neither.** The lanes are even, and the machine stops at about 25 busy cores of its 32. Near that, latency follows the total CPU. Checkpoints are now much cheaper, but **the aims for the peak are still missed by far.**

Unless it says otherwise, a figure is one trial on 32 AMD EPYC cores that also ran the load, with 20 million files. No answer was wrong. These runs did not alternate with an older build, and two hosts were used, so they give no ratio.

## Where the cores go

| Cores | `2e86d145`: production, 1.1M/s | 1.5M/s | `a4b125c8`: production, 1.1M/s | 1.5M/s | The mix, 2.8M/s | Its µs an operation | An estimated floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lanes | 9.6 | 11.9 | 8.7 | 10.4 | 9.4 | 3.4 | 0.24 for all of a replica |
| Replicas' event loops and journals | 2.5 | 2.2 | 2.8 | 2.5 | 2.0 | 0.7 | |
| Checkpoints and audits | 0.5 | 0.7 | 0.5 | 0.7 | 0.7 | 0.25 | |
| Batchers and unbatchers | 3.1 | 3.3 | 3.2 | 3.3 | 3.4 | 1.2 | 0.12 |
| Leader, proxy leaders and acceptors | 2.7 | 2.2 | 2.7 | 2.5 | 2.4 | 0.9 | 0.08 |
| The generator | 4.4 | 4.9 | 4.4 | 5.0 | 5.3 | 1.9 | 0.12 |
| The idlest and the busiest lane | 49%, 58% | 60%, 71% | 46%, 52% | 52%, 63% | 54%, 62% | | |
| Writes' median and p99, ms | 10, 21 | 29, 139 | 10, 28 | 19, 48 | 10, 19 | | |

The later commit also has cheaper transactions. In the second column, threads waited 11 s a second for a processor while only 25 ran.

The worst trials had one of two causes. The host withheld 2 to 8 cores, which made even 0.8 million a second miss the limit. Or the planner was moving ranges, as it did again after a restart.
We infer that the earlier misses were of these kinds, since a larger volume takes longer to spread. That is not proved.

## Switching within one run

Runs a minute apart differ by more than most changes do. So in `2e86d145` and `a4b125c8` every process flips each of several switches at random twice a second, by the clock, and `scripts/knobs.py` in those commits fits each switch's effect.
One minute then gives about 120 samples of each. A cell is the change in the mean latency and in all CPU, in percent. The standard errors of the latency are 1.6, 6.4, 0.6 and 1.0, and those of the CPU 0.1 to 0.6.

| Shorter waits, on a host that was nearly full | Production, 1.2M/s | The mix, 2.4M/s |
| --- | --- | --- |
| Corking for 0.7 ms, not 2 | −0.5, +1.0 | −17, +0.5 |
| Pauses for load of 0.8 ms, not 2 | +9, +1.1 | +21, +0.4 |
| Pauses for CPU of 0.8 ms, not 3.1 | +12, +1.8 | +9, +1.0 |
| A lane waits only 1 ms for the others | +2, +0.8 | −11, +0.6 |
| Journal saves four times as large | −4, −0.4 | −14, +0.5 |
| No checkpoint or audit runs | −10, −1.2 | −18, −1.9 |
| Two rounds in flight, not three | +4, −0.5 | −6, +0.3 |
| Lanes are balanced by their measured time (flipped every 3 s) | +3, +0.1 | +11, −1.5 |

A second production run was overloaded while the host withheld 2 cores, and is not in that table.

| Longer waits, on a host with more room | Production, 1.2M/s | The mix, 2.3M/s |
| --- | --- | --- |
| Corking for 4 ms | +10, −0.3 | +18, −1.6 |
| Pauses for load of 3.2 ms | +5, −3.7 | +6, −3.0 |
| Transactions' votes wait for the next usual slot | +0.6, +0.2 | −0.3, 0 |
| A lane waits up to 7 ms for the others | +0.3, −0.1 | +0.9, +1.0 |
| Journal saves four times as large | −0.4, −0.8 | +0.2, −0.5 |
| 1.5 ms between a replica's rounds | +11, +0.3 | +10, −1.8 |
| Prefetching for 16 commands, not 64 | −0.5, −0.3 | −1.1, −1.4 |
| Each lane is pinned to a core, which others may use too | +2, **−5.4** | +4, **−7.0** |
| Lanes run as `SCHED_BATCH` | −1.3, −0.2 | +0.4, +0.2 |
| Journals and checkpoints do | −0.4, +0.2 | −2.1, −0.9 |

- **Shorter pauses make a full machine slower.** In the first column each 1% of CPU is about 8% of latency. We had guessed that the pauses cost the peak. Longer ones lose too, so they stay.
- **Corking was the exception,** so its limit is now 1 ms. That lies between the measured points, and was not itself run.
- **Groups of 16 commands were kept.** They took 6% off the busiest lane under the mix. [On a Xeon](a-cheaper-replica.md#what-gained-nothing) they had gained nothing.
- **Larger saves were not kept.** They gain under 1%, and on a slow disk an acceptor's sync would wait four times as long behind each.
- **Pinning saves the most CPU, and was not built.** It did not shorten latency at these rates, and only whatever starts all of a machine's replicas could choose their cores. It is the next thing to try nearer the peak.
  Two lanes in place of three also took less, 7.8 cores against 8.7, but the planner moved ranges during that trial, so its tail says nothing.

## A checkpoint in one pass

A checkpoint [encoded a partition to sum it, audited it, and encoded it again](bugs/altered-snapshot-replaces-the-good-file.md). The namespace now adds up its digest from the entries that it writes, checks their order and each directory's link,
and sums each block before and after the write, which may pause. It says so by the constant `AUDITS_WHILE_WRITING`. No method could serve, since the replica must know beforehand that it may leave out the other passes, and other machines still need them.
Usage, tags and the index of leases are not in a checkpoint, so they are now left to the checks on use and to the audits between checkpoints.

| One Xeon core, 3.9 million files, two runs each | Before | After |
| --- | --- | --- |
| The state machine's passes, ns a file | 190, 167 | 63, 58 |
| An audit alone, with each cell found once, millions of files a second | 8.3, 9.7 | 11.1, 11.8 |

The check of the order came after those runs. A file's sums also use AVX2 now. With production settings these threads take 0.5 cores, where [an earlier run](fewer-packets.md#what-limits-the-production-settings) with 6 million files had 1.8.

Three small changes followed a profile, and **none shows a gain beyond the noise of 10 to 20%** in the example `measure`: a search of a page without branches, prefetching a partition's own fields, and summing a page in four vectors.
Two were not measured: prefetching the counts of references that copy-on-write raises, and one checksum fewer for each ancestor of a write. No line of a write has over 5% of its samples.

## Frontends that are processes

`scripts/figures.sh processes 500` ran twice, with two sidecars, TLS and two shards of three replicas. It held 65,000 requests a second, with a p99 of 4.8 ms both times.

| µs a request | Frontends | Sidecars | The other servers |
| --- | --- | --- | --- |
| | 120, 119 | 41, 41 | 98, 98 |

**A frontend of its own costs about seven times what one of the generator's sessions does.** It is woken twice for each request, with cold caches, and its profile is flat: no function has over 2.5%.
That includes making and checking the request. The servers' figures are mostly the fixed cost of small batches on a machine with room.

## A thousand creates a second

The aim is half a core. Each slot wakes about 25 threads, so only fewer slots reach it. These are single trials of the default layout on four cores of a busy machine.

| `messages_per_second` | 20,000 (the default) | 5,000 | 2,500 | 1,000 |
| --- | --- | --- | --- | --- |
| The servers' cores | 1.05 | 1.11 | 0.83 | 0.46 |
| The median and the p99, ms | 3.1, 10 | 2.6, 10 | 4.8, 15 | 10, 24 |

Half a core costs three times the latency, on a machine whose cores are otherwise idle. So the default stays.

## What was not built

| Idea | Why not |
| --- | --- |
| Decrypting TLS records in place | The copies are about 3% of a profile's samples. Saving them takes a record layer of our own, with its key updates |
| Links within one process | They gain only on one machine, and need a second kind of link in the transport and the simulator |

## Against `766c1b1c`

`766c1b1c` and `17b8641b` alternated three times on 32 AMD EPYC cores, with the commands of [the page of figures](../docs/performance.md#method). The host withheld at most 0.3% of the CPU. No run is left out, and no answer was wrong.
A search resolves only to 10%, so **only the frontends' gain is beyond the noise.**

| Millions a second, with p99 within 20 ms | `766c1b1c` | `17b8641b` | Ratio of the medians |
| --- | --- | --- | --- |
| The mix | 2.40, 2.40, 2.88 | 2.64, 2.64, 2.64 | 1.10 |
| Production settings | 1.10, 1.10, 1.03 | 1.32, 1.21, 1.10 | 1.10 |
| Frontends | 0.43, 0.43, 0.43 | 0.52, 0.52, 0.52 | 1.20 |
| The log alone | 5.00, 4.69, 5.50 | 5.50, 5.00, 5.50 | 1.10 |
| Replicas' cores while one volume spreads at a million a second | 11.4, 11.1, 11.0 | 10.8, 11.0, 10.6 | |
| Writes' p99 meanwhile, ms | 68, 131, 604 | 42, 53, 66 | |
| Megabytes moved | 899, 914, 905 | 600, 607, 557 | |
| Resident bytes a file afterwards | 97, 94, 99 | 96, 96, 96 | |

The replicas of one volume no longer take 13% more CPU than they did. The old build refused 119,824 requests in its third run of spreading.

An earlier pair, `42c5e3b4` and `a2a87d77`, ran one volume of 6 million files at a million a second. Writes' p99 was 15.2 to 15.5 ms in the first one's two calm runs and 27 to 31 in a disturbed one, and 15.5 to 18.6 ms in the second one's three.

## Profile-guided optimization

Three programs ran in turn, three times, on 32 quiet cores: `c84851ec`, `17b8641b`, and that commit built by `scripts/optimize.sh`. Each had the layout of the production settings, 4 million files, and trials of 3 s.
Neither workload trained the build. The generator is the same program, so its gain is included; the replicas alone took 8% and 19% less. No answer was wrong.

| | `c84851ec` | `17b8641b` | Optimized |
| --- | --- | --- | --- |
| `deep-paths` at 250,000 a second, µs an operation | 74.7, 67.0, 66.6 | 70.5, 69.1, 68.2 | 62.9, 65.1, 62.2 |
| `lease-heavy` at 800,000 | 24.9, 24.2, 24.6 | 24.8, 24.3, 24.2 | 21.0, 20.5, 20.4 |
| `deep-paths` in overload, thousands answered a second | 488, 486, 510 | 470, 501, 516 | 530, 513, 576 |
| `lease-heavy` in overload | 1,715, 1,731, 1,610 | 1,569, 1,641, 1,514 | 1,961, 1,991, 1,819 |

The optimization pays. **On these workloads the plain build gained no CPU over `c84851ec`, and answered 9% fewer in the overload of leases.** We have not looked for the cause.
