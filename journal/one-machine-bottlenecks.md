# The bottlenecks on one machine, in turn

Two machines of 32 virtual cores were used. The *busy* one (Intel) had a load average of 40 to 150
from other work, so only its CPU times mean much. The *quiet* one (AMD EPYC) ran nothing else, and
needs about a quarter more CPU for the same operation. Every figure is a single run of 4 to 35 s,
made to find things; `figures-on-one-machine.md` has the repeated ones. The mix ran on 20 million files with
`--shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3`, unless it says otherwise.

## 1. The hottest lane

The mix stopped near 2.5 million a second with one lane at 100%. The busiest of 1,000 volumes has 13%
of the traffic, and hashing gave its lane a full share of the others too.

Each partition now counts its work. Twice a second the lanes meet between two rounds, and partitions
move from the busiest to the idlest. A move is a few words in two tables; a held partition stays put.
The simulator balances whenever it saves. We did not build work stealing: it would have needed one
thread to sequence every record first.

## 2. A flat profile

Replicas took 3.5 µs an operation on the busy machine, and no function had more than 13%.

| Found by `perf` | Share of a lane | Change |
| --- | --- | --- |
| Every lane decoded every record | 9% | A record has its partition and lengths first, and is passed over unread |
| UTF-8 checked twice, and paths a byte at a time | 6% | Prefetching checks nothing; `simdutf8`; overlapping steps of 32 bytes |
| Misses on kept results | 6% | Prefetched for a whole group, and half the size |
| Misses on reference counts in the directory table | 3.5% | Prefetched for writes |
| Page faults in the journal's thread | 58% of that thread | A small buffer, and synced pages leave the cache |

With the balancing, that gave 3.05 µs. On the quiet machine a quarter of a lane was then spent in the
prefetch loop itself, waiting for memory. A directory became two aligned cache lines, of which a
climb reads one, and a change of value fetches only the end of its page. That moved 3.64 µs to 3.51,
which is within the noise.

**Wrong guesses.** Huge pages were already in use, since mimalloc asks for them. Compiling for
x86-64-v3 with one code generation unit changed nothing (3.61 and 3.63 µs).

## 3. The generator

At 3.2 million a second its 8 threads were 90% busy, so it now takes a third of the cores. That cost
CPU and did not mend the tail, because the machine as a whole was nearly full. A turn that sent 128
requests and then the 12 left over made two packets, and each packet comes back in up to two pieces a
shard. The remainder now waits for the next turn.

## 4. Messages

At half the peak the quiet machine spent 10.8 µs an operation, and at 3.2 million 7.9. The difference
is wakeups and small packets. With `messages_per_second` at 5,000 in place of 20,000, p99 at 3.2 million
went from 147 ms to 38, and the median write at half the peak from 4.8 ms to 6.8. Making batchers and
unbatchers rest 300 µs between rounds saved 7% of the CPU at half the peak and nothing at 3.2 million,
so it was not kept. Fewer shards make fewer packets, but 2 shards of 5 lanes and 1 of 8 both did worse.

## 5. The disk

The log alone had a p99 of 18 ms at 3 million writes a second with most cores idle. Three acceptors
and all the journals share one disk, which writes 1 GB/s to a growing file and 2 GB/s over an old one.

- Each journal wrote 100 ms of slots at once, and votes waited behind them. A journal now syncs about
  every 384 KiB, and a compaction every 512 KiB, at twice the journal's rate in place of 200 MiB/s.
- A third of a small command named its sender. That is now logged once for each run of commands.

Together these gave a p99 of 7.6 ms at 3 million and 9.4 ms at 4 million (with a third proxy). The
key-value table, which took four dependent misses a key, now takes one that can be prefetched.

Then runs stalled for 150 to 380 ms, at about the time when a journal reached 512 MiB and was
dropped. The file system is mounted with `discard`, and `/proc/diskstats` showed 1.4 s for each GB
freed. New segments are now written over spent ones while the disk has room, and a replaced image is
freed 1 MiB at a time. Acceptors, which wrote 1.45 times as much as the journals, keep 16 spare
segments in place of 6. The cause is inferred from the timing: the quiet machine was not free to
measure this cure, or the generator's held-back remainder.

## A second pass

All of this was measured on the busy machine, mostly on 12 cores that other work kept taking, in runs
of 3 or 4 s on 1 to 4 million files. Identical runs differed by up to a factor of two, so small
differences mean nothing.

### 6. Pauses that follow the CPU

A fixed longer pause costs latency at low load. So a role now measures how late it gets to send after
a pause has ended, and pauses for 16 times the mean beyond 100 µs, up to 3 ms. The mix on 2 shards,
in the calmest series:

| Pause | 200,000/s: median write, CPU | 700,000/s: median write, p99, CPU |
| --- | --- | --- |
| As before | 2.4 ms, 26.5 µs | 4.1 ms, 18 ms, 9.5 µs |
| Always four times as long | 3.7 ms, 17.5 µs | 4.9 ms, 13 ms, 7.7 µs |
| At least 6 times the lateness | 2.2 ms, 26.3 µs | 3.5 ms, 15 ms, 10.0 µs |

In the most starved series, 700,000 offered gave 319,000, 443,000 and 427,000. On all 32 cores at 3.3
million, factors of 0, 6, 12 and 24 and the fixed long pause gave 3.10, 3.12, 3.19, 3.09 and 2.99
million, which tells nothing. So the rule does no harm at low load and seems to help when starved,
but **a gain at the peak is not shown**. The 16 and the 100 µs are a judgement: the second keeps an
idle machine's slow wakeups from slowing a client that asks one thing after another.

### 7. One volume

A snapshot after each round would make every write copy its pages, so we did not build that. Instead,
once a lane has applied a round's writes, lanes that are done with the round take pieces of its reads
under a shared lock. Thousands of writes a second, with their reads, on 2 replicas of 3 lanes:

| Series | Before | After |
| --- | --- | --- |
| Sharing whole batches | 154, 170, 140, 236 | 210, 175, 175, 253 |
| The same, with longer pauses and more load | 235, 220, 247, 200 | 223, 239, 226, 220 |
| Pieces of 128 reads, while the machine's load fell away | 184, 267 | 169, 187, 138 |
| Pieces of 128 reads, calmer, alternating | 251, 201 | 329, 249 |

We put the second row down to longer pauses leaving one batch in a round, and nothing to share. The
last row is the only evidence for the cure. It cannot help while other work has the cores.

### 8. Renames between volumes

With 15% of renames crossing, 80,000 a second waited for seconds behind holds, and admission, which
looked only at the lanes' delay, let them in. A line of held commands that stays over 50 ms long,
and keeps moving, now counts as the replica's backlog.

| | Answered a second | Median write |
| --- | --- | --- |
| Before | 33,000 | 3,291 ms |
| Halves skip all pacing | 34,000 | 2,691 ms |
| Halves wait only for the rate of messages | 26,000 | 4,370 ms |
| Lines count as backlog | 57,000 | 93 ms |
| The last two together (kept) | 68,000 | 28 ms |

`rename-heavy` itself, offered 700,000, went from 408,000 at 848 ms to 642,000 at 18 ms, in one pair
of runs of which the second had the calmer machine.

### 9. Deep paths

It was not the disk. Offered 800,000 a second, two batchers' threads were over 80% busy, mostly copying
and checksumming, and each let in about 200,000. Yet only 30,000 to 120,000 were answered, and one batcher's
connections grew from 247 to 1,472 in five seconds. A session's ping waited behind its own requests,
so it took the batcher for dead, moved, and sent everything again, while the batcher went on serving the
connection that it had left. Results now count as signs of the batcher's life. The same overload then
gave 379,000, 395,000 and, on a starved machine, 152,000. Not moving for slow pongs either gave 35,000
and 283,000 on a starved machine, and was dropped.

Admission still did not see a queue in the sockets, so this overload showed as seconds of waiting and
not as refusals. The transport now tells the batcher how long each socket's requests may have waited.
One batcher, a development build, 256 connections, single runs of 5 s:

| The wait is judged by | Offered 400,000: answered a second, mean latency | Offered 600,000 |
| --- | --- | --- |
| Nothing | 900, 2.1 s | none |
| The bytes in the socket (`FIONREAD`) | 104,000, 2.8 s | 159,000, 3.3 s |
| The time since a read emptied the socket | 278,000, 32 ms | 123,000, 2.6 s |
| The time since a read was short, or the batcher had caught up (kept) | 248,000, 13 ms | 52,000, 18 ms |

The first missed most of the queue, which is in the *sender's* buffer. The second was fooled by TCP's
window of 128 KiB: every third read or so emptied the socket, with megabytes behind it. A refusal still
means reading and checksumming the request, which is probably why so little is answered at 600,000.

### 10. Restart

10 million files with 800 MiB of journal, much of it their import, took 2.4 to 2.8 s on 4 calm cores:
0.9 s for the images, and 8 s of CPU in all, with no function above 15%. Balancing the lanes during
replay, and not prefetching for images that are ahead, gave 1.60, 1.58 and 1.67 s for the journal
against 1.41, 1.65 and 1.80, and were dropped. Images are now read by four threads even with fewer
lanes (with 2 lanes, 1.0 and 1.5 s against 1.9 and 3.4). What remains is to compact sooner, which would
spend the disk that the peak needs; that was not tried.

## What is left

[A cheaper replica](a-cheaper-replica.md) has the later work on the lanes, their replies and memory.

- **The mix is short of CPU on the quiet machine.** 3.9 million a second at 7.5 µs is 29 of 32 cores.
- **One volume's writes are one thread,** which also takes its share of the reads. The best run had
  329,000 writes a second with their reads. `giant-directory` is one volume too. Parsing and
  prefetching could move to a second thread; that was not built.
- **Other workloads.** `read-heavy` and `lease-heavy` held 700,000 a second on the busy machine.
  `rename-heavy` is bounded by its holds, and `deep-paths` by the number of batchers.
- **Restart.** 10 million files with the journal of a 20 s run took 3.4 s on 4 cores: 1.2 s for the
  images and 2.1 s for the journal. The journal may grow to one and a half times the images, or to
  512 MiB and half the images, so 5 million records a second holds only where it is shorter.
- **Memory.** A replica of 10 million files was resident in 82 bytes a file after loading and 87 under
  load, with everything counted. An empty node is about 25 MB, or 2.5 of those bytes.

The balancing had a bug that another piece of work found: the change feed caches which partitions a
lane runs, and a hand-over did not reset that, so watchers of `/` missed changes.

A wiped replica of that size served again after 11 s, while a million operations a second went on.
