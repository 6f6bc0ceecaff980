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

**Huge pages** took two steps. Each figure is one run of a load and 15 s of the mix.

| A busy replica that is resident within its limit | Its heap on huge pages | Resident |
| --- | --- | --- |
| Before, 10 million files on three servers | 63% | 812 MB |
| Gives back only whole huge pages, the same layout | 89% | 825 MB |
| The same rule, 24 million files with separate roles | 79% | 1,595 MB |
| And gives back nothing while it grows | 100% after the load, and 98% after resting | 1,608 MB |

The first rule was not enough, because the allocator gives back single blocks when it fails to claim a whole range. An idle replica, or one beyond its limit, gives back all that it can, as before.
We have no quiet run of a whole cluster with and without this, and none of hours, in which the allocator's own return every two minutes may split more.

**A trash.** A delete into one took about 100,000 instructions, with 18 lookups, and votes that were encoded only to be decoded. A plain file at its volume's home now goes the short way of a `txn`, which uses the rules of single writes.
Other deletes make fewer lookups. One in a partition that is not the home is still a transaction.

## What did not help

| Idea | Result |
| --- | --- |
| Gathering each stage's addresses, and prefetching them in one tight loop. The measurements above predicted 60 ns for each cold page | A `stat` gained 4% in groups of 64 and lost 2% in groups of 12, and a write nothing |
| A stage of its own for the pointer to a chunk of the table, which often misses | Gained 3% of a `stat` in large groups, and lost 6% in small ones |
| A bit for each chunk that the table owns, so that a change does not read the chunk's count on another page. It needed `unsafe` | 0.997 and 1.006. It is in the history, and was taken back |
| Plans again, as a bound: prefetching confirms the path, and the write trusts its hint. Stale hints made the two states differ a little | No change |
| Copying a lease's token into an answer, in place of decoding and encoding it | No change |
| Fetching four leaves ahead and not two | No change |
| Fetching leaves into the second cache only | 9% slower |
| 64 spare pages of each size and not 8 | 1%. Having none costs 13% |

**Wrong guesses.** We expected the bursts to be the large gain, since the small programs were so clear. But most steps of a lookup hit the cache, and a core that shares its units with a busy neighbour pays for every instruction.
A first trial of the allocator's setting showed nothing, because it was given as 2048, which means bytes there.

## What stands in the way

**The aim for a write is still missed.** Multiplied by the earlier work's ratios, which came from other runs, the store alone takes about 0.64 of `db916e27`'s time for a write, 0.59 for a `stat` and 0.56 for a list. The aims were 0.35 and 0.5.
On the quieter core a write took 990 ns and a `stat` 240, which is about three times and twice the limits above.

- **A write is flat.** It is still 6,000 instructions. Of 1,365 ns, prefetching took 290, the three climbs with their hashing 250, the lookup 100, decoding 100, allocation 85, sums 80, and changing the page 130.
  Spliced records, one climb and branches in one allocation were not built, since each could save only a few of those percent, and the first is a second copy of the rules.
- **Small rounds wait for one miss after another.** A hint, a chunk, a directory, three more for each level of branches, a leaf and a cell follow each other, at up to 400 ns each, and a group of five hides little of that. Prefetching was 19% of the lanes in such a cluster afterwards.
- **Half of a `stat`'s instructions are the steps of prefetching,** mostly confirming its path. Only trusting a hash of the path would remove those.
- **A volume with a trash** still takes about 2.5 times as long for a write. A delete adds three entries to one large directory, and their expiry removes three.
- **Growing the table of hints now copies it,** in one pass, whenever the directories double. That pause was not measured. We estimate 10 ms for a million directories in one partition.
