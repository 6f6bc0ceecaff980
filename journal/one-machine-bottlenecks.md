# The bottlenecks on one machine, in turn

Two machines of 32 virtual cores were used. The *busy* one (Intel) had a load average of 40 to 150
from other work, so only its CPU times mean much. The *quiet* one (AMD EPYC) ran nothing else, and
needs about a quarter more CPU for the same operation. Every figure is a single run of 4 to 35 s,
made to find things; `docs/performance.md` has the repeated ones. The mix ran on 20 million files with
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

## What is left

- **The mix is short of CPU on the quiet machine.** 3.9 million a second at 7.5 µs is 29 of 32 cores.
- **One volume is one thread.** With 5 replicas to share the reads it saturated at about 240,000 writes
  a second with their reads. Parsing and prefetching could move to a second thread; that was not built.
- **Other workloads,** at 700,000 a second on the busy machine. `read-heavy` and `lease-heavy` held.
  `giant-directory` is one volume, and its lane was at 99%. `rename-heavy` held 300,000 and collapsed
  to 200,000: probably because each rename between volumes holds both for a trip through the log, and
  the busiest volume is in a quarter of them. `deep-paths` held 200,000 and collapsed to 150,000 with
  its lanes mostly idle; its paths are about nine times as long, so we suspect the disk.
- **Restart.** 10 million files with the journal of a 20 s run took 3.4 s on 4 cores: 1.2 s for the
  images and 2.1 s for the journal. The journal may grow to one and a half times the images, or to
  512 MiB and half the images, so 5 million records a second holds only where it is shorter.
- **Memory.** A replica of 10 million files was resident in 82 bytes a file after loading and 87 under
  load, with everything counted. An empty node is about 25 MB, or 2.5 of those bytes.

The balancing had a bug that another piece of work found: the change feed caches which partitions a
lane runs, and a hand-over did not reset that, so watchers of `/` missed changes.

A wiped replica of that size served again after 11 s, while a million operations a second went on.
