# Charging for long answers and large votes

The pacing of large votes and long answers, and the test for a flood, were replaced by [One design for flow control](one-flow-control.md).

## The problem

Seven attacks [still made](what-a-quiet-tenant-waits-for.md) a quiet tenant's p99 over three times longer. The drill also had no attack
with a split volume. We added twelve. On a busy machine, renames that carry a directory gave 8.4 times the usual p99 at once.
A batcher prices a request by its own bytes, and a rename of 60 bytes can put 900 KB through the log.

## The older attacks

A flood is now judged by the longest latency in a window and not the shortest, and a newcomer's allowance is half as large.
Large commands cost more for each byte. Replicas pace a backlog of long answers, and a long frame is no longer copied twice.
These changes were measured only together. The price is that a flooding tenant stays near its lowest rate if the log often stalls.

## Options for large votes

Only the last was built.

| Option | Against |
| --- | --- |
| Price every transaction for its worst case | A file's rename would cost as much as a directory's |
| The client declares the size, and pays the batcher | Every rename of a directory takes another round trip |
| Replicas report the cost to batchers | Hundreds of renames are admitted before the first report |
| Partitions refuse by log time | It is replicated state, and cannot know whether anybody else is active |
| **The replica holds back the vote** | It slows honest tenants too, to about 19 of the largest directories a second on a shard |

When a vote is submitted decides no result, and a vote that is missing from the log is repeated anyway. So pacing needs no queue and no
new message. Reading the code and the results showed three more faults:

- Every participant decoded a rename's 4,096 rows twice, and a tenant may name hundreds. Now only the new home does.
- Rows that were too large for a vote were encoded and dropped, at no charge. Such a vote is now padded. By our estimate the first
  `rehoming-renames` did just that, by mistake, so the drill now has both cases and checks that the rows fit.
- Splits were never refused for memory, which allowed 20 MB more in each volume. A tenant cannot make a boundary between
  ranges, so a volume that is out of memory now gets only as many split directories as its boundaries need.

## Figures

Release builds on 32-core virtual machines, with `gridlog drill hostile-tenant --seconds 2 --attack NAME`. Each figure is how many times longer the p99 became.

| Older attack | Three runs | New attack | Three runs |
| --- | --- | --- | --- |
| short-lists | 1.9, 1.6, 2.3 | spread-watches | 1.8, 2.2, 2.1 |
| long-lists | 2.4, 2.4, 2.1 | route-queries | 2.8, 1.7, 1.8 |
| unread-answers | **3.2, 3.9, 3.2** | logged-reads | **3.8, 6.2, 3.1** |
| writes | 1.8, 1.6, 2.8 | counts | 2.0, 1.9, 2.2 |
| deep-writes | 1.9, 2.0, 2.0 | wide-transactions | **29, 32, 96** |
| feed-pages | 2.4, 2.1, 1.8 | carried-renames | 2.0, 1.5, 2.5 |
| fill | 1.9, 2.2, 2.7 | split-renames | 2.6, 1.6, 1.9 |
| | | rehoming-renames | **3.5**, 3.0, **4.7** |
| | | numbered-writes | 1.6, 1.5, 2.5 |
| | | misrouted-writes | 2.5, **3.2, 3.3** |
| | | forced-splits | **3.5**, 2.0, 2.2 |

With timing probes in the event loop, `unread-answers` gave 2.3 and 2.4, and 22 when the host withheld the machine's cores.

The new attacks ran with votes paced, but before the padding, the higher prices for vote deliveries and logged reads, and `oversized-renames`.
After those, one run of 1 s on a busy machine gave **11.7** for `rehoming-renames`, whose rows now do move, and **5.1** for `oversized-renames`.

Three later runs of the whole drill were lost. Before the last phase, the drill's own writes to fill the feed were refused for what
their certificate held, and it printed no table. Probably the earlier attackers' sessions had left it a small share, though no
shorter series did so. That step now waits and tries again.

## The cost for an honest load

`scripts/figures.sh hold larchmont 6 2000000 2800000`, in three pairs. The new code has split volumes too.

| Rate | Code | CPU for an operation, µs | p99 of writes/reads, ms | Refused |
| --- | --- | --- | --- | --- |
| 2.0 million | 0.1.0 | 10.53, 10.24, 10.20 | 9/6, 11/8, 79/25 | 0 |
| | New | 10.77, 10.77, 10.68 | 8/6, 9/6, 11/8 | 0 |
| 2.8 million | 0.1.0 | 8.27, 8.08, 8.21 | 39/42, 18/16, 26/24 | 139,786, 0, 0 |
| | New | 8.53, 8.21, 8.37 | 32/38, 25/26, 22/22 | 973, 0, 0 |

An operation still takes 2 to 5% more CPU. Batchers take the same as in 0.1.0, and most of the difference is in replicas. A profile showed no
single cause. Two suspects were wrong. Huge pages for all nodes made no steady difference in five pairs. The read budget was never
exceeded in the runs that counted it, even those that refused millions. Both versions refuse when the host withholds their cores.

## What is left

[A later entry](wide-transactions.md) takes these up, and has the true cause of the refusals above.

- **A transaction with 448 participants takes a replica about 200 ms** in the development profile, since each gets and decodes every vote. A price makes that rare but not short.
  The partitions of one lane should share one copy of the votes, and one tally.
- `unread-answers` makes 1,500 TLS handshakes a second, which nobody is charged for.
- The simulator's votes are too small to be paced.
