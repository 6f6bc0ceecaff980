# Spreading a volume under load

Twenty million files took about 45 s to spread under a million operations a second, with a p99 of 74 to 121 ms, and left 93 resident bytes a file. The aims were 10 s, 20 ms and 78 bytes. **All three are missed.**

Figures are from 32 cores, with the production settings of [the performance page](../docs/performance.md), unless they say otherwise. The import leaves that volume in three partitions, on six lanes.

## What a move is made of

The planner cut each partition in eight, and moved 875 MB in 3,350 transfers of 260 KB. It also made 5,500 reads, and split and merged 800 directories that were too large for one transfer.
A file costs about 0.3 µs in its two partitions together, on each of three copies. The log's limiter on growth admits about two million files a second, so 17 million need 8.5 s whatever else is done.

## The window

All steps waited on one stack. So the whole window of twelve transfers fell on one source's thread, and then on the next. We guessed that sending from all three at once would be three times as fast. It was no faster,
but its tail was shorter. Each row is one run, in which latencies were about 6 ms before the move and 8 ms after it.

| In flight | The move took, s | Mean latency meanwhile, ms | p99 of writes/reads, ms | Over, s | Slowest, ms |
| --- | --- | --- | --- | --- | --- |
| 12, from one source at a time | 22 | 19 to 35 | 81/81 | 45 | 1,043 |
| 3 from each | 24 | 13 to 27 | 68/53 | 30 | 561 |
| 2 from each | 28 | 11 to 22 | 56/43 | 30 | 455 |
| 1 from each | 37 | 10 to 16 | 43/32 | 40 | 383 |
| 4 from each, of 128 KiB | about 33 | 12 to 17 | 49/38 | 30 | 325 |

The delay follows the bytes moved in a second, however they are sent, and even the slowest pace is over the limit. We suspect the cores and the one disk that all nodes share: in a local profile, checkpoints took 18% of the replicas' time during a move.

A cut for load now has two transfers in flight from each source. It takes the whole window in any round in which every replica of a source's shard is over 20 ms behind, since each step then waits in that queue.
Offered 1.7 million a second, which this machine cannot carry, a transfer took 200 ms and 406 MB moved in 28 s.

## Moving less

A source kept a quarter of a lane's load. It now keeps 70%, which stays below the 80% at which it would be cut again.

| Not built | By calculation, of the volume's bytes it would move | Why not |
| --- | --- | --- |
| Keep the pieces that have the most bytes | About 52%, against 65% | It needs a scan of every busy partition's contents, also where no cut follows |
| Cut by bytes into 32 cells, and move the busiest | About 40% | The same, and the boundaries go stale when the hot set moves. It is the most promising |
| Have an import make a multiple of the shards' number of pieces | About 53% | It would not help a volume that grew by itself |

## A cheaper transfer

The walks that measure, export and remove a range now prefetch their directories, and write short strings without the codec. `--example spread` times it. A file took 296, 281 and 303 ns before, and 276, 282 and 280 after, so the gain is 5% at most.

## Memory

The store's own count is 78 bytes a file after such a run, with the sessions' results. So that aim needs a smaller store, and no way of spreading can meet it. The rest is on the shard that has shrunk: it held 708 MB in 900,
while the other held 856 in 885. What stays there is mixed with what has left, in the same pages of the allocator.

The lanes now collect their pages whenever the state has shrunk. The comparison below shows no gain from that.
In a local run with 8 million files, the source kept about 100 MB more than its state. Turning off mimalloc's reclaiming of pages changed nothing, and purging in units of 64 KiB left 78 MB. Copying the entries that stay would probably free the rest.

## The busiest lane

At 1.6 million a second, the report showed a thread at 91 to 95% beside a mean of about two thirds. The cuts are not the cause. The 23 pieces had 3 to 11% of a thread each by the planner's estimate, and the two shards were within 10% of each other.
The lanes of four replicas took 50 to 88% of a core over half a second, and differed as much between the replicas of one shard as within a replica. The report gives the highest of 18 lanes, and counts time in which a lane waits for a core.

## All of it together

`3d71b830` against `e4dd1242`, alternately, for 30 s at a million a second. Each cell has the old build first.

| Pair | MB moved | The move took, s | p99 of writes, ms | Resident bytes a file | p99 of writes afterwards, at 1.4 million |
| --- | --- | --- | --- | --- | --- |
| 1, while the host withheld much CPU | 618, 595 | Over 27, about 27 | 227, 152 | 100, 98 | Never, 124 |
| 2 | 847, 623 | 18, 15 | 66, 43 | 92, 94 | 31, 38 |
| 3 | 877, 606 | 19, 15 | 84, 40 | 91, 92 | 56, 51 |

The times are read from the latency of each second.

**A fourth pair was worse.** It had 10 million files in one partition, which that rate overloads. In 30 s the old build moved 289 MB and refused 2.6 million requests, and the new one moved 208 and refused 3.7 million.
Our guess is that flow control kept the replicas' backlog short, so that the move was often gentle. A source with over half a thread of load now always gets the whole window, as it did before. That has not been measured.
Even the old build's 10 MB/s is slow. The planner has a tenth of a tenant's share there, and raising that for a cut that relieves the overload is the next thing to try.

## Two faults that a review found

- **A volume of renames beside other load was never cut.** The source's larger share alone made the forecast too costly, and more pieces no longer shrank it. The planner now also tries even pieces. A test failed without that.
- **The window was divided once,** so a large source kept a small share after the others had finished. It is now divided among those that are left. That has no test of its own, and neither fix has been timed.
