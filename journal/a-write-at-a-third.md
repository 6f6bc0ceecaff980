# A write at a third of its cost, in the store

**The problem.** The lanes set the rate, and writes are 85% of their work, since each runs on three replicas. A study counted 9,100 instructions for a
write in the store alone, of which 490 changed the page. Its prototype, a second store for the twelve short operations, took 3,800 instructions and half the time on the same pages.
It proposed five steps: plans, spliced records, one climb, appended leases and branches in one allocation. It found no gain in groups of 64 writes or leaves of 32 entries, and slotted leaves took 119 bytes a file against 84.

## A review of that design

It was read against the code, by somebody who had not written it, with two questions. Can a hint, a plan or a layout make two replicas differ? Is a check of altered memory lost?
The answer to both is yes. None of these was run.

| Step | Finding |
| --- | --- |
| Plans | **A plan goes with its command only by order.** A lane announces commands that it then skips, as repeats or behind a lock, and runs held ones unannounced. Groups depend on the number of lanes. So one replica would write at another command's place |
| Plans | **Its two counters miss most of what ends a plan:** a compaction of the table, an emptied store that begins again from zero, a range transfer, a bulk insert, a partition that is replaced, and a separator that is shortened |
| Plans | **A path that resolves need not be valid.** A trash has a hidden name, and a rename can make a path too long. A replica with the hint would carry out what its peer refuses |
| Plans | Its decoder reads a length of two bytes, where the codec takes padded ones |
| Spliced records | It takes every number to have at most eight bytes. The end of a lease and a version below its ID can have ten. It is also a second copy of the rules |
| One climb | **Comparing names does not replace the link's checksum.** After `a0` is renamed to `a1`, the old hint still leads there, so one flipped bit makes `a0` exist again. No hashes need collide. The climb that charges also follows an unchecked parent, perhaps in a circle |
| One climb | It ignores reservations, and charges before a lack of memory has been judged |
| One climb | Directories of 128 bytes made a file take 70 bytes and not 67. Three charged sizes are written as `size_of`, so a new layout would change `size_bytes` |
| Leases | One token can have several files, and the order of the index decides results. Dropping the oldest chunk of a vector takes time in proportion to all the leases |
| Branches | The separators have no checksum |

So the work began from the other end: keep the one path and all its checks, and make each of its stages cheap.

## The result

**The aim is missed.** In the store alone a write takes two thirds of its instructions and 0.72 to 0.75 of its time, where the aim was 0.35. A `stat` takes 0.85 to 0.87 of its time, where the aim was 0.5, and a list 0.67 to 0.72. Those are four runs of the last build.
There is still one copy of the rules. No format changed, and a file takes the same memory: 279.6 MB against 279.3 for 4 million.

**The method.** The example `store` of `gridlog-bench` records the load generator's requests, and replays them on one core in a lane's groups. Instructions are by callgrind, on `one-volume` with 300,000 files and its top two levels split.
Times are for 4 million files. For those, a throwaway linked the old and the new namespace into one program, in which they took turns round by round. The machine was an AMD EPYC under a load of 25 to 160,
and the same write took from 1.3 to 4.1 µs in different minutes. So only ratios mean anything.

| Step, each on top of the last | Write | `stat` | List | Time of a write; of a `stat` |
| --- | --- | --- | --- | --- |
| Before | 8,956 | 2,615 | 11,367 | 1; 1 |
| Numbers are packed and unpacked a word at a time, and the attributes of a leased file are spliced | 8,688 | 2,333 | 7,761 | |
| One check of the page and of the directory for a write, cheaper climbs, the last chunk of leases first, and a list takes the directory that prefetching confirmed | 7,501 | 2,176 | 6,804 | |
| One check of all a climb's links, a sum with AVX2, paths checked with vectors, and rules that borrow the old record | 6,775 | 1,988 | 6,400 | 0.81; 0.87 |
| Operations, places and records stay where they were made | 6,189 | 1,973 | 6,175 | 0.75; 0.85 |
| A tighter search of a page, one lookup for a rename within a directory, and fewer instructions for prefetching a page | 5,882 | 1,992 | 5,932 | 0.72; 0.84 |

The steps were measured in these groups, and not one by one. The fourth came from a profile in which `memmove` was a tenth of a write, nearly all of it for values of 128 to 256 bytes:
a processor stalls when it copies what it has just written in pieces. The index of leases searched its map five times for each change, and now usually does so once.

| Other loads, with the general forms of the writes | Write | `stat` | List |
| --- | --- | --- | --- |
| `giant-directory` | 0.70, 0.70 | 0.80, 0.80 | 0.77, 0.79 |
| `lease-heavy` | 0.72 | 0.81 | |
| `deep-paths` | 0.77, 0.78 | 0.60, 0.63 | 0.69, 0.69 |
| `store`, with its data but without its transactions | 0.67 | 0.82 | 0.75 |
| The same, collecting dead files | 0.64 | 0.81 | 0.82 |
| The same, with a trash | 0.75 | 0.78 | 0.70 |
| Names of 250 bytes that all have one tag, in two patterns: creates; deletes | 0.65, 0.75; 0.80, 0.79 | 0.91, 0.94 | |

Each figure is one run. `deep-paths` had gained nothing for reads, since a long name lies behind two pointers that nothing prefetched. A climb now spends three turns on such a name. By itself that took 46% off a `stat` there.

**The same bytes.** Every answer, and every digest and size after each round, were those of the old build. That held for all the loads above, and for 1.4 million random requests with odd names, garbled bytes, formats 3 to 6, a trash, collection, split directories and a lack of memory.
An independent review ran 450 more seeds of those, and the simulator's tree world passed 2,000 new seeds. The tests of altered memory are unchanged. A climb that charges no longer checks each link again, since the same command's lookup has just done so. It is bounded by the size of the table instead.

## What did not help

Most of these were switched every round within one run, twice, which resolves about 1%.

| Idea | Result |
| --- | --- |
| **Plans.** Prefetching confirms each write's directory, and leaves a copy of the path with an edition of the table. That mends the review's findings | 2% of a write. It is in the history, as `hand confirmed directories from prefetching to the write`, and was taken back |
| Prefetching a page one to six writes ahead of its use, and not with its group | 5 to 8% slower (one run each) |
| Prefetching all pages after the climbs | 1.5% slower |
| One loop for a stage that waits and one that computes | A `stat` was 5% slower |
| Prefetching only two ancestors for a write | No change, and 17% slower on `deep-paths` |
| Sharing the code for numbers and hashes, to spare the cache of instructions | No change in four runs |
| Allocating a whole chunk of the table at once | No change |
| Branches in one allocation | Not built. All that a write does in branches is about 6% of it |
| Splicing records for writes, and appending leases | Not built. Each is a second copy of a rule or of a tested structure |

**Wrong guesses.** We expected time to follow instructions, and a third of those gave little over a quarter. We expected the page's two sums to matter, since they were a tenth of the profile. Dropping the first gained nothing, because the next reader then waited for the same lines.
The first climb with vectors took 127 instructions a level and was no better than `memcmp`: most of it was bounds and lengths.

## The limit, and what stands in the way

A write must read and rewrite a page of about 2.5 KB, which is 40 lines, and make three hashes that the digest fixes. We estimate 0.2 µs for that on this machine. It takes about 1 µs when the machine is quiet.

- **No stage is large.** Doing one twice shows its cost: confirming the path is 5%, charging the ancestors 3%, and a sum of the page 1.5%. Not prefetching most of the page costs 5 to 7%.
  So even a write that trusted its hint and charged nobody would stay above 0.6.
- **The code is long and cold.** With a simulated cache of 16 KiB, a write misses 311 lines of instructions. Callgrind's simple predictor counts 55 wrong branches, from nine kinds of writes and from lengths that vary.
  We could not count real ones here. The prototype reached 0.5 with a store that had no other rules. A build that is guided by a profile is the remaining way to lay out one path like that.
- **A `stat` compares every name in its path,** which is about 600 of its 2,000 instructions and a quarter of its time. Keeping the whole path in each directory that has subdirectories would save about half of that, but takes memory, and every rename of such a directory ends them all.
- **A delete into a trash** is a compound write, and a write in such a volume takes three or four times as long. Its profile is mostly allocation and repeated lookups, and it was not touched.

[Waiting for memory](waiting-for-memory.md) goes on from here.
