# Waiting for memory

**The problem.** [The first work on the store](a-write-at-a-third.md) took a third off a write in the replay, and a cluster's CPU did not fall. Its study had found that time follows instructions.
That work found no gain in plans, in prefetching a page later than its group, or in allocating the table differently. This time we began with a profile of a real cluster.

## What a real lane does

Three servers shared two busy cores of an AMD EPYC, with one volume of 12 million files in 9 partitions, at 60,000 operations a second of the mix. So rounds were small and the caches cold.
The lanes took 9 µs an operation, where the replay's figures would give 4.7.

| Share of the lanes | What |
| --- | --- |
| 46% | The namespace. Prefetching was 14%, nearly all of it waiting, and finding a directory another 4% |
| 17% | The lane's bookkeeping |
| 10% | The kernel, mostly waking the lanes |
| 9% | The allocator, mostly misses on its free lists |

Checks of memory and hashes were about 3%, and copying after snapshots did not show. Two things did that no count of instructions had shown.

- **Half of a replica's memory had lost its huge pages.** It had 480 to 510 MB of them in 920. The replay has them all. The allocator gives back 64 KiB at a time, which splits a huge page, and the kernel joins 1.6 MB a second.
  On one core, taking turns, a `stat` took 1.7 times as long without huge pages and a list 1.45 times (two pairs; the writes' figures were too noisy).
- **A directory had no hint until it was used,** unless the replica had restarted. Imports, transfers, `mkdir` and renames left none, and a table of over 4 MiB dropped all when it grew. Such a lookup walks down from the root, and nothing can be prefetched for it.
  That was a ninth of the store's time with 12 million files, and hardly shows with 300,000.

## The limit

Small programs in C measured this machine, under the same load, on 1 or 2 GB.

| | ns |
| --- | --- |
| A load that depends on the last, with huge pages; without | 398; 584 |
| One of 32 independent lines that are asked for together | 41; 53 |
| A page of 32 lines, likewise | 250 to 310 |
| What one prefetch adds to 900 instructions of work, if they alternate; if 32 are asked for in a burst | 86 to 112; 31 |
| What 24 lines add, asked for in a burst; if only the first is, and the rest between the work | 200 to 240; 60 to 86 |

A `stat` must touch a hint, a directory and a leaf, on three pages that are seldom in the TLB. So it cannot take less than about 120 ns here. A write touches the same, and all of the leaf, for about 200 ns if its lines arrive during other work.
Its three hashes and its copying are perhaps 150 ns more.

## What each change gained

A throwaway linked the old and the new namespace into one program. They took turns of 12 rounds, on the load generator's requests for 12 million files, and every answer, digest and size was compared.
Two builds that hardly differed came out within 1%, while the times themselves varied twofold from core to core. The figures are ratios of time.

| Change | Write | `stat` | List |
| --- | --- | --- | --- |
| A directory gets a hint with its path, hints outlast growth, and a walk starts from the parent | 0.95 | 0.83 | 0.92 |
| Only a leaf's ends are fetched with its group, and the rest two writes ahead. Against fetching all at the end of the same prefetching | 0.86 | 0.98 | 0.87 |
| Those lines are fetched for one use, so that they do not displace the upper directories | 0.97 to 0.98 | 0.98 | 0.97 |
| Groups of 32 writes in place of 16. Between two runs | 0.96 | | |
| A `stat` of a missing name is answered by its prefetching, and a group allocates nothing. Between two runs | | 0.89 | |
| **All of these** | **0.87** | **0.69** | **0.81** |
| The same, with groups of 6 writes and 12 reads on both sides | 0.91 | 0.68 | 0.86 |
| `giant-directory`, 4 million files, general forms | 0.94 | 0.87 | 0.93 |
| `deep-paths`, 2 million files, general forms | 0.92 | 0.92 | 0.89 |
| Random requests on tiny trees, which make and rename many directories | 1.01 to 1.04 | 0.94 | 1.01 |
| The mix in a volume with a trash, whose home has all of it | 0.55 | | |

**Huge pages.** A busy replica below its memory limit now gives back only whole ones. After a load of 10 million files and 15 s of the mix on three servers, 89% of its heap had them, where it had been 63%. It was resident in 825 MB against 812.
That is one run each, with the allocator's own setting. With the program's rule, which gives back everything when the process is idle, 78 to 84% of all that was resident had them. The allocator still gives back single blocks when it fails to claim a whole range.

**A trash.** A delete into one took about 100,000 instructions, with 18 lookups, and votes that were encoded only to be decoded. A plain file at its volume's home now goes the short way of a `txn`, which uses the rules of single writes.
Other deletes make fewer lookups. One in a partition that is not the home is still a transaction.

## What did not help

| Idea | Result |
| --- | --- |
| Gathering each stage's addresses, and prefetching them in one tight loop. The measurements above predicted 60 ns for each cold page | A `stat` gained 4% in groups of 64 and lost 2% in groups of 12, and a write nothing |
| A stage of its own for the pointer to a chunk of the table, which often misses | Gained 3% of a `stat` in large groups, and lost 6% in small ones |
| A bit for each chunk that the table owns, so that a change does not read the chunk's count on another page. It needed `unsafe` | 0.997 and 1.006. It is in the history, and was taken back |
| Fetching four leaves ahead and not two | No change |
| Fetching leaves into the second cache only | 9% slower |
| 64 spare pages of each size and not 8 | 1%. Having none costs 13% |

**Wrong guesses.** We expected the bursts to be the large gain, since the small programs were so clear. But most steps of a lookup hit the cache, and a core that shares its units with a busy neighbour pays for every instruction.
A first trial of the allocator's setting showed nothing, because it was given as 2048, which means bytes there.
