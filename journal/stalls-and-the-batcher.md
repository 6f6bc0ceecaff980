# Stalls in long runs, the batcher's cost, and the verdict on three servers

[The last figures](figures-after-the-second-speed-work.md) left four questions. Why did the mix over 1,000 volumes lose a step? What stalls a long run for 100 to 260 ms?
Why does an idle node cost more? And what holds back the log alone? Unless it says otherwise, a figure is from 32 quiet AMD EPYC cores that also ran the load. No answer was wrong.

## The mix over 1,000 volumes

Both builds were profiled at 2.4 million a second. The batchers took 7% more CPU than at `db916e27`, in 10,351 samples against 9,646. No one function had the difference.
The kernel and copies had 3% of it, the check for audited commands 0.7%, and the rest was in encoding, which the compiler had inlined differently. The proxy leaders took 1.28 cores against 0.79, since they now pack slots, and the replicas 9.4 against 11.3.

**The lost step did not repeat on this host.** The new build had the lower p99 in all four pairs of trials, and held 2.7 million once where the old one never did.
So the batcher's cost is real, and whether it decides the figure depends on the host. It was cut in three places, which change no byte:

- A read, or a write of one partition, is decoded without the codec. Anything else still goes to the codec, and so does anything that is malformed.
- A record is written straight into its batch. Its head used to be encoded into a buffer, and then copied a byte at a time.
- A request's tenant is looked up once for all of its charges.

Tests compare the first two with the codec, for numbers of every length, every truncation, and every value of each leading byte.

Against `0f92fe7e`, on one host, the batchers then took 2.28 cores in place of 2.50 at 2.64 million, and 2.38 in place of 2.53 at 2.88 million. The busiest was at 78 and 85%, against 87 and 88%.
That undoes the 7%. The three were not measured apart. **No gain showed in the figure itself:** three searches gave 2.40, 2.64 and 1.80 million against 1.69, 2.40 and 2.64, and the host disturbed the 1.80.
That build also had other changes, to the lanes and the clients. Its production figure was 1.80 million three times, against 1.98, 1.98 and 1.80, with the same CPU an operation.

Not tried: handing a round's buffer of reads over without a copy. Copies are 18% of the batcher's thread, and that one is about a quarter of them.

## The stalls

[A build with probes](prototypes/stall-probes.patch) logged every round, lane's task, write and sync that took over 20 ms, with the kernel's stack while it was blocked. It ran twice, with production settings.

| | Writes' and reads' p99, ms | Tenths of a second with an answer over 50 ms, and over 100 | The host withheld |
| --- | --- | --- | --- |
| 1.5 million for 80 s | 15.7, 11.6 | 1 and 0 | Under 0.01 cores |
| 1.65 million for 130 s | 182, 180 | 280 and 146 | 1 core on average |

Three kinds of stall showed, nearly all in the second run.

1. **The disk.** The votes' syncs took 24 to 98 ms on all three servers at once, blocked in the device's flush, in writeback, or in writing the inode. Those were the three worst spells.
   One was followed by 22 s of backlog, in which reads waited up to 377 ms for their replica. We do not know when the host withheld its CPU, and that may have been then. A quorum cannot hide a disk that all three share.
2. **A round of the lanes that took 50 ms, although no lane's work took 20.** That leaves the time between tasks, where a lane drops the round. It came about two minutes after the servers had started, and may have had another cause.
3. **Answers of 60 to 90 ms with no thread blocked,** five times in 20 s. They were not explained.

The second led to the allocator. A busy process keeps its free memory for two minutes, and we had taken it that the heap's thread then gives it back. **It does not.** When mimalloc's delay runs out, the next thread that frees a page gives back all that is free.
`strace` on three lightly loaded servers showed two lanes and a journal's thread doing so, 130 to 136 s into the load. Where a part of a huge page is in use again, it makes one call for each 64 KiB, and each call interrupts the process's other cores.
Three servers would do that up to 15 times in ten minutes, partly together, which fits stalls in 8 of 20 half-minutes. No trial of seconds can meet it.

The heap's thread now gives back every two minutes itself, which starts the allocator's delay afresh. `strace` then showed the same returns at the same times, all on that thread.
**That the allocator caused the stalls of 100 to 260 ms is an inference.** At that light load it returned only 3 to 6 MB, and the run with probes did not time it. The next run of ten minutes is its test.

Not built: never giving back while a busy replica is within its limit. That would also spare its huge pages, but a shard that had shrunk would keep its memory for as long as it was busy.

## Each rule for pauses, where it acts

[The earlier runs](holding-the-rate.md#each-rule-in-turn) had no network, no starved host and no large cluster, which is what three of the rules are for. So [each rule was turned off](prototypes/pause-switches.patch) in five settings of `gridlog-sim growth`, and some in six more. The first three below were also turned off
in real clusters of 15 to about 140 nodes on a machine with six times more threads to run than cores. The real runs showed nothing beyond their noise. A simulated figure is one deterministic run.

| Rule | Where its absence showed most | Without it | Verdict |
| --- | --- | --- | --- |
| Late timers | 988 nodes on 7 cores | Medians of 236 and 168 ms, against 215 and 133. On 14 cores, 10% more messages | Kept |
| The role's own lateness | Nowhere here. [Earlier](one-machine-bottlenecks.md), a starved machine carried a third more with it | | Kept |
| The round trip | 19 nodes, 1 to 2 ms apart | Reads' median 6.3 ms against 7.1, with as many messages | Kept, in doubt |
| Fan-in | 988 nodes, 1 to 2 ms apart | 12% more messages and 18% more CPU, for a writes' median of 13.9 ms against 16.3 | Kept |
| The network | 60 nodes, 1 to 2 ms apart | 2% more messages, and reads' p99 of 7.5 ms against 9.4. With fan-in and bytes it gains near one machine's limit | Kept |
| Bytes | Nowhere here, since these loads are light. Without it, 1.1 million took 8 ms in place of 5 | | Kept |
| Staggering | 204 nodes on 3 cores | p99 of 77 and 64 ms, against 72 and 59. It also mended [a bug](bugs/ignored-lock-queue-test-fails.md) | Kept |

**So none was deleted.** Only the round trip has no recent gain to its name. It cut the messages several times over [on real machines](fan-in.md), but that was before the rule for the network.
The simulator's network does not slow down when it is short of packets, which is the case that this rule is for. So only real machines can show that it may go.

## An idle node

[The earlier pairs](holding-the-rate.md#light-loads-and-many-nodes) gave 1.5% of a core against 1.2%. We looked for new idle work, and found none. These clusters ran side by side on a busy machine, where only counts and the kernel's time can be compared, since the old program was less optimized.

| 17 idle nodes | `db916e27` | `0f92fe7e` |
| --- | --- | --- |
| Times that a thread slept, a second, in three runs | 2,510, 2,653, 2,640 | 2,517, 2,626, 2,650 |
| Samples in the kernel, in two runs | 16,407, 21,534 | 17,028, 21,383 |

On quiet cores an idle node's mean was 1.0% three times with `0f92fe7e`, and 0.9, 0.9 and 1.0% with this page's changes. A lone write took 1.63 to 1.67 ms. Both are below what `db916e27` took earlier, but on another host and with six clusters running at once.
So the quarter has not been reproduced or ruled out. If it is real, it is in the program's own work for each waking. `scripts/figures.sh idle` with both builds on one quiet host would settle it.

75 idle nodes took 749 MiB, against 771 at `db916e27`. A repeat with 1,000 nodes was lost to a mistake in `scripts/figures.sh many_nodes`, which has been mended.

## The log alone

At 5.0 million writes a second the p99 was 28 ms, and at 5.5 million 84 ms. No thread was over 68% busy, and all took 22 cores.

| At 5.0 million | Cores | µs a write |
| --- | --- | --- |
| Replicas, two for each shard | 10.6 | 2.1 |
| The load | 4.2 | 0.84 |
| Batchers | 2.6 | 0.52 |
| Acceptors, proxy leaders, unbatchers and the leader | 4.5 | 0.89 |

**Ten million would take about 44 cores,** or 40 at the 4.05 µs of the higher rate. With 75% of 32 cores busy, the limit is about 5.9 million, so the figure is within a fifth of what this CPU a write allows.
The disk is near its own limit too: [three servers wrote 1,070 MB/s](holding-the-rate.md#the-log-alone) at 4.5 million. A run with the folders in memory, which would say which limit comes first, was not made.

Of the replicas' time, the table and its prefetching have about 16%, and the sessions' windows, by which a write runs at most once, 14%. Passing over records has about 14%, since every lane looks at all of them. The kernel has 15%.
Decoding and encoding were about a quarter of the batchers' time, so the change above should save about 3% of the whole. It was not measured on this workload.

## A dead server

At 1.0 million a second, which is 56% of the short trials' rate, the server that led was frozen, and later the one that then led was killed. They cost 0.066 and 0 s of service, and nothing was refused. The longest gaps between answers were 125 and 38 ms.
The folders were on the disk, and each fault was caused once. `scripts/figures.sh dead_server` repeats it.

## The verdict

[The release's figures](figures-of-0.4.0.md#the-second-sitting) came later. Ten minutes at 1.3 million had no stall, an idle node took 1.1% of a core against 1.0%, 1,000 nodes were no worse, and the log alone held 6.6 million in memory.

| | Wanted | Measured | |
| --- | --- | --- | --- |
| Production settings | 2 times, and 3.9 million | 1.8 to 2.0 million in short trials, against about 1.1. For ten minutes, 1.5 million against 0.75, with neither limit known | The aim is missed. Twice is shown only for those two long runs |
| Frontends | 1.5 times, and 1.5 million | 1.6 to 1.8 times, and about 0.9 million | The least is met, and the aim missed |
| The log alone | No loss, and 10 million | 5.0 million, as before | The least is met, and the aim missed |
| A dead server | 1 s, and 0.2 s | 0.066 s | Met |
| Faults on the beat | | `server-fails-under-load` waits until members beat, and then kills, stops, freezes or cuts the power | Met. It needs a machine that can offer 50,000 requests a second to one member |
| Rules for pauses | Each turned off, and the idle ones deleted | Each was turned off, and none deleted | One is in doubt |
| A lone write | No worse | 2.2 and 2.4 ms, against 2.3 and 2.6 | Met |
| An idle node | No worse | The same wakings and kernel time. Two earlier pairs of runs had a quarter more CPU | Not settled |
| 1,000 nodes | No worse | In one earlier run, 8.4 idle cores against 8.0, a quicker start, and a quarter of the latency | Not repeated |

**None of the three aims for rates fits on 32 cores at today's cost.** An operation takes 11 µs with production settings, 22 to 25 from frontends, and 4.2 in the log alone, each with the load's share. So the aims need about 43, 35 and 42 cores with none idle.
The tail gives out when about two thirds of the cores are busy, so each cost would have to fall by 40 to 50%. No profile has a single part that large. The lanes have half of the first, and three replicas each run every write.

The ideas that are left are small, or change what is measured:

- A disk for each server, and the load on another machine. That is how servers would be run, and it would end the first kind of stall.
- Tracing the answers of 60 to 90 ms by request. The probes see only threads and stages, so a wait for a lock or for a range that is moving would look just so.
- One copy fewer of each read at the batcher, which is perhaps 4% of that thread.
- Deleting the pause for the round trip, after a trial on real machines. It would take up to 0.8 ms off a read.
