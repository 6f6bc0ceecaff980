# Earlier figures on one machine

This was the manual's page of figures up to `766c1b1c`, with every target, miss and failed run. [The current figures](../docs/performance.md) are there now.

One machine held **2.4 million operations a second for 10 minutes**, and 2.8 to 3.4 million for 5 s,
with p99 within 20 ms. It did not hold 2.7 million for 10 minutes. **The target of 3.9 million is missed.**
No run gave a wrong answer, and the replicas agreed after each. [Benchmarking](../crates/measuring/README.md) has the rules.

The figures here, and those on many machines, predate the bug fixes since `6d81b22`, which [lowered the peak](cost-of-the-fixes.md#speed) in a shorter comparison.

## On many machines

See [its own page](figures-on-many-machines.md).

## On one machine

The **quiet** machine is a virtual one with 32 AMD EPYC cores and one disk for all nodes. It ran the
cluster and the load and nothing else, but its host withheld cores at times. A figure is from
there, with pipelined clients, 20 million files and default settings, unless it says otherwise. The
**busy** one has 32 Intel Xeon cores that other work shared, so its rates are floors.

Commands are arguments of [`scripts/figures.sh`](../scripts/figures.sh), which has a layout for each
workload. That of the mix is `--shards 2 --replicas 2 --lanes 4 --batchers 3 --unbatchers 3`, with
`--volumes` to deal the volumes evenly. A rate with no duration is the highest that held for 5 s, found to
within 10%. Pairs are for writes/reads. [Every result](results/one-machine.txt) is kept.

### The targets

| | Target | Measured | | Commit, command |
| --- | --- | --- | --- | --- |
| The mix for 10 minutes | 3.9M/s | 2.4M/s, p99 14.6/11.6 ms | **missed** | `8f93987` `hold larchmont 600 2400000` |
| At half the peak | p99 5 ms | 7.2/4.9 ms; before that 9.9/6.5 and 15.1/20.9 | **missed** | `56cf63b` `hold larchmont 8 1950000`; `bb9f84b`, for 10 s |
| Against etcd and ZooKeeper | 30 times | 42 times | met | `b7aae57`, [below](#against-etcd-and-zookeeper) |
| The log alone | 5M writes/s | 5.63, 6.60 and 6.60M | met | `56cf63b` `TRIAL=3 number kv 6000000` |
| One volume | 500k writes/s | 230k in five runs and 276k in two, with their reads | **missed** | `8f93987` `TRIAL=3 number one-volume 1000000` |
| Idle, at the median | 1.5/0.7 ms | 1.39/0.43, 1.49/0.48 and 1.66/0.57 ms | met in 2 of 3 | `b7aae57` `idle`; the last at `e7c95c1` |
| Idle CPU a node | 2% of a core | 1% at most | met | the same |
| The leader's CPU | 25% of a core | 16%; 8% with twice the acceptors and replicas; 8% with names 4 times as long | met, at 2.8M/s | `b7aae57` `leader 2800000` |
| The leader, a proxy leader, an acceptor or a replica killed at 2.73M/s | gap 500 ms, calm in 5 s | 173 ms and 4.0 s at worst; in an older run a replica took 7.4 s | met, once | `8f93987` `kills 2730000` |
| 30,000 connections | served | 226k/s, at 91 µs of CPU a request and 1.6 KB a client | met | `bb9f84b` `TRIAL=4 connections` |
| TLS and metrics | cost 15% | 19, 44 and 11% | **missed** in 2 of 3 | `56cf63b` `secure 2500000` |

![Latency against rate](results/latency.svg)

**The mix** runs short of cores. The plot is `hold larchmont 3 250000 … 3900000` at `b7aae57`. Offered
3.9 million for those 3 s, the cluster answered 3.89 million, but with a p99 of 49/80 ms. It used 25 cores:
12 for replicas, 7 for the load, 4 for batchers and unbatchers and 2 for the log. No thread was over 78%
busy; [threads wait for a core](the-tail.md), about 14 times a write. A long run holds less
than a short one, probably because the mix creates more than it deletes: a listed page grows from 35
entries to a mean of 67. Next to try: the load on another machine, and fewer hand-overs between threads.

**The long runs** of `8f93987` were these two, `hold larchmont 600 RATE`:

| Rate | p99 | p99.9 | Refused | Cores that the host withheld | |
| --- | --- | --- | --- | --- | --- |
| 2.4M/s | 14.6/11.6 ms | 43/21 ms | 0.001% | 0.08 | held |
| 2.7M/s | 27.2/30.4 ms | 362/89 ms | 0.06% | 0.03 | **failed** |

Of [three runs of older commits](the-tail.md#the-long-runs) at 2.4 million, one held, and two failed while the
host withheld 2.1 and 6.6 cores.

**At half the peak** the median write already takes 4 to 5 ms, in those same hand-overs and a sync.
A p99 of 5 ms held up to 1 million a second.

**One volume** was applied by one thread at that commit. It now [spreads over many](#one-volume), and held 388,000 writes
a second with their reads.

**TLS** falls on the batchers, which were over 80% busy at each rate that failed. Next to try: a fourth.

**The leader** does less as the machine fills, because batches grow. Only the first of its three runs held
the limit. With long names the batchers were 95% busy and refused half the load. All had 2 million files.

**30,000 connections** make every request a packet in and a packet out. Of the 91 µs, the load takes 35 and the
batchers 28. The memory is the batchers', without the kernel's buffers. Such clients need more batchers,
each with its unbatcher: `--batchers 10 --unbatchers 0`. Or give them [sidecars](../docs/sidecars.md), with which 8 cores
[held 150,000 a second](small-requests.md) from 7,500 connections in two runs of three.

### The present code against release 0.1

The aim is 97% of release 0.1's rate for the mix, and **it has not been shown**. In three alternating rounds of
`number larchmont 2800000`, `06ad6d2` held 2.10, 1.58 and 1.28 million a second, and `de49fa7` held 1.48, 1.38 and 1.28.
The ratio of the medians is 0.875. The host withheld 2.7 to 4.7 cores, and the rates fell as that rose. At the one equal rate
the newer code took 5% more CPU an operation. [On a quieter host](plumbing.md) its servers had taken about 4% more.

In the same rounds, 30,000 connections through four [sidecars](../docs/sidecars.md) got 400,000 and 600,000 answers a second, but with
a p99 of 170 to 440 ms, so **neither rate held**. The command was `hold frontends 5 400000 600000`, with
`LAYOUT='--shards 2 --replicas 2 --lanes 2 --unbatchers 0 --sidecars 4'`.

### One volume

A volume [spreads by itself](../docs/sharding.md#spreading-one-volume). These are at `267fda8`, before moves were [slowed](home-shard.md), on the mix's layout, with nothing
declared or tuned. Three rounds alternated the workloads. In them the host withheld 0.07 to 0.22 cores, and in the other runs 0.02 to 0.07.

| | Target | Measured, in millions of operations a second | | Command |
| --- | --- | --- | --- | --- |
| The mix, over 1,000 volumes | | 2.45, 2.80, 2.63 | | `number larchmont 2800000` |
| `one-volume` | 80% of that | 1.69 three times: 64% | **missed** | `spread one-volume 60 2200000 2250000` |
| `giant-directory` | 60% | 1.38 three times: 53% | **missed** | `spread giant-directory 60 1700000 1700000` |
| `rename-heavy` | 45% | 1.02, 1.10, 1.02: 39% | **missed** | `number rename-heavy 1260000` |
| Creates with rising names | 0.4 | Held three times, p99 15, 12 and 10 ms | met | `hold rising-names 5 400000` |
| Renames across partitions | 0.06 | 0.064 held three times, p99 9, 10 and 10 ms | met | `crossing 80000` |

The shares are of the medians. The two spread workloads were searched after a minute of overload, which lengthens their
listed pages, and the other two on a fresh namespace. No answer was wrong, and the replicas agreed.

In that minute the planner moved 1.6 and 1.8 GB into about 32 partitions. `giant-directory` refused nothing after 30 to
34 s. `one-volume` was offered more than it can hold, and refused some to the end. The longest gap between answers
was 21 to 61 ms in five of the six runs, and **130 ms** in one. At the end of the minute the replicas had **101 to 113
resident bytes a file, against a target of 80.** That includes the buffers of an overload. With no load, on the busy machine, they had 90 just after the first
split for size had ended. We did not wait to see whether that falls.

Each of the following is one run.

| | Target | Measured | | Command |
| --- | --- | --- | --- | --- |
| While ranges move, at 450,000 a second | p99 20 ms, gap 100 ms | 19.2/16.8 ms, 9 ms, none refused | met | `spread one-volume 40 450000 0` |
| Renaming 10 million files to another volume, against 10,000 | twice as long | Medians of 7.0, 7.0 and 6.9 ms, against 7.3, 7.0 and 7.0 | met | `large_renames 2 4 20 10000 10000000` |
| One of a volume's two shards is killed | no other path waits | Half the load was still answered, in a mean of 1.7 ms (1.9 before) and 22 ms at most | met | `dead_shard 400000` |
| A second shard is added, at 1.4 million a second | more room and rate | One shard refused 17%. Two held it, with 140 and 215 MB. The longest gap was 92 ms | met | `grow 1400000` |

A directory that is renamed within one partition takes about 3 ms whatever its size, so the rename of a split directory is over twice as long as that.

Other workloads in one volume should hold 70% of what they do over 1,000. These had `TRIAL=3 BENCH='--files 4000000'`, and
one run each of `number WORKLOAD GUESS` and `spread WORKLOAD 15 RATE GUESS --volumes 1`. The other shipped workloads were not compared.

| | 1,000 volumes | One | | The guess; then the rate and the guess |
| --- | --- | --- | --- | --- |
| `lease-heavy` | 2,090,000 | 2,333,000 | 112%, met | `1900000`; `1300000 1350000` |
| `read-heavy` | 4,560,000 | 3,360,000 | 74%, met | `3800000`; `2700000 2800000` |
| `publish` | 1,728,000 | 850,000 | 49%, **missed** | `1200000`; `800000 850000` |
| `rename-heavy` | 1,024,000, on 20 million files | 246,000 | 24%, **missed** | above; `500000 500000` |

The two that miss rename many files between directories, and in one volume most such renames are transactions.
[The journal](one-tree-rates.md) has what was found, and what to try next. We did not measure what a full quota on a
split directory costs other volumes. On the busy machine, 100 renames a second of 1,000 large directories left 2,209, 2,477 and 2,561
split directories after 15, 30 and 45 s (`BENCH='--threads 3' large_renames 2 15 100 $(yes 2000 | head -1000)`).

### Against the baseline

Each row alternated with [the baseline](baseline.md), `331305f`, which ran with
`GRIDLOG=its/gridlog BENCH='--threads 11'`. On the mix it kept its own layout, 4 shards of 2 lanes, and it
has no `--volumes`. The last two rows have `TRIAL=3`. Millions of operations a second:

| `number …` | Baseline | Newer | Its commit | Ratio of the medians |
| --- | --- | --- | --- | --- |
| `larchmont 2800000`; the baseline from `1900000` | 1.78, 1.90, 1.90 | 2.80, 2.80, 3.08 | `8f93987` | 1.5 |
| `kv` | 2.44, 2.44, 2.11 | 5.63, 6.60, 6.60 | `56cf63b` | 2.7 |
| `one-volume` | 0.75, 0.75, 0.75 | 1.20, 1.20, 1.20 | `56cf63b` | 1.6 |

Three more runs of the mix at `8f93987` gave 3.08, 3.36 and 3.08. One volume gave 1.00 in five runs of seven there,
and [an older commit varied alike](the-tail.md#the-long-runs). The baseline was not run on the other rows.

### Other workloads

One run each of `number WORKLOAD GUESS`, at `b7aae57`.

| | Operations/s | What stops it |
| --- | --- | --- |
| `read-heavy` | 4,000,000 | The batchers, at 84%; they refused 0.4% |
| `lease-heavy` | 1,950,000 | The writes' tail, as for the mix; no thread was over 72% |
| `deep-paths` | 550,000 | Paths of 1,400 bytes: the batchers, at 81%, copy and checksum them |

### Against etcd and ZooKeeper

`ROUNDS=1 DEPTHS='256 384 512 768 1024 1536' peers/compare.sh 5` at `b7aae57`, with the mix's layout in
`LAYOUT`. It is one round, and the peers have [the easier job](../crates/measuring/README.md#against-other-systems).

| | Best with p99 within 20 ms | Highest seen, and its p99 |
| --- | --- | --- |
| etcd 3.7.5 | 56,431 | 77,665 at 42 ms |
| ZooKeeper 3.10.0 | 65,836 | 109,164 at 28 ms |
| gridlog | 2,787,692 | 3,201,787, with writes at 22 ms |

ZooKeeper missed the limit narrowly at 95,182 (23 ms). Against that, the ratio would be 29.

### A node is killed

`kills 2730000` at `8f93987`, once. That is 70% of the target's peak, but more than this machine
holds for long, so nothing is spare.

| Killed | Longest gap | Until a whole second has no answer over 20 ms | Refused |
| --- | --- | --- | --- |
| The leader | 173 ms | 1.1 s | 0.01% |
| A proxy leader | 6 ms | 4.0 s | none |
| An acceptor | 8 ms | 2.8 s | 0.001% |
| A replica | 14 ms | 0.6 s | 0.03% |
| A batcher | 37 ms | not in 10 s | 11% |
| An unbatcher | 11 ms | 1.1 s | none |

The replica's twin takes all its shard's reads, and that run's p99 was 17/32 ms. Two batchers cannot carry what
kept three about two thirds busy; the cure to try is a fourth. The one run before, at `b7aae57`, was worse for a replica
(7.4 s, **a miss**), a batcher (25% refused) and an unbatcher (not calm in 10 s).

The plots that `--report` writes, from an older run in which the leader is killed at 4 s
(`REPORTS=out kills 1300000`, `fb4e93b`, 4 shards, the busy machine, [report](results/killed-leader/report.json)):

![Rate and latency through the loss of the leader](results/killed-leader/timeline.svg)
![CPU by role in the same run](results/killed-leader/cpu.svg)

### Size and shards

These are from the quiet machine, unless a row says *Xeon*, which is the other one with nothing else running, or *shared*,
which is that one while it was busy.
[Every result](results/size-and-shards.txt).

| | Target | Measured | | Command |
| --- | --- | --- | --- | --- |
| Resident bytes a file, of 20 million, under churn at 800k/s | 80 | 69.6 loaded, then 75.6, 78.2, 78.1, 78.7, 79.8, 80.6, 82.2, 82.2 | **missed** from the sixth turn | `8f93987` `churn 20000000 800000 8` |
| The same at 400k/s | 80 | 69.6 loaded, then 75.5, 76.5, 76.3, 76.8 | met | `0fee21c` `churn 20000000 400000 4`, shared |
| Resident bytes a file, of 400 million | 80 | 67.5 | met | `8f93987` `large`, below |
| The number at 400 million, against 20 | 70% | 85%; before that 62, 66 and 71% | met once; **missed in 2 of 3** at `f9705dc` | the same |
| Restart of 107 million on 4 cores | 5M files/s | 8.8M | met | the same |
| Restarts of 80 million, one after another | 5M files/s | 7.4, 8.3, 6.4, 6.2, 10.3M | met | `8f93987` `restarts 80000000 800000 5` |
| 80 million on a disk of 8 GiB, at 800k/s, twice | fits; p99 20 ms | 7,097 and 7,399 MiB at most; p99 6.9/6.0 ms; none refused | met | `8f93987` `small_disk 800000 150`, Xeon |
| A restart from that disk | 5M files/s | 7.3M; 4.1M at `d7a5a05` | met once | the same |
| One of 3 replicas of 80 million wiped, at 800k/s | catches up; p99 20 ms | serves after 36 s; p99 7.1/4.6 ms; none refused | met | `8f93987` `rebuild 800000 120`, Xeon |
| A volume of 40 million moved, at 200k/s | pause of 1 s | a gap of 28 ms, in a move of 32 s; none refused | met | `8f93987` `move 40000000 200000 90`, Xeon |

**400 million files** were on `--shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3`. Each round ran
`large 20000000 2600000` and then `large 400000000 2200000`.

| Commit | 20 million | 400 million | Its p99 | Loaded in | Restart | Core-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| `8f93987` | 3.12M | 2.64M | 17.6/18.7 ms | 129 s | 12.1 s | 7 |
| `f9705dc` | 3.12M | 1.93M | 19.9/15.4 ms | 134 s | 14.8 s | 109 |
| `f9705dc` | 1.46M | 2.06M | 16.9/13.1 ms | 140 s | 9.7 s | 354 |
| `f9705dc` | 2.44M | 2.20M | 13.9/13.1 ms | 142 s | 10.2 s | 155 |

The host disturbed the older rounds, so each is compared with the best at 20 million. At 400 million an operation
takes 4.5 µs of the replicas' CPU, against 3.6, and the busiest lane was 92% busy at the rate that failed.
[The journal](four-hundred-million.md) has what was tried.

**A restart** is as slow as its journal is long. The 80 million took 7.8 to 13.0 s. On a busy machine, with 30 million
files, `68d6351` made 4.0 to 7.1M a second and **missed in 2 of 10**. Under 120,000 writes a second to one volume, and 50 ms from
its peers, it caught up in 4.2 to 5.0 s (`catch_up 3 120000 50`). [The journal](restarts-and-catching-up.md) has
every run. The small disk is a loop device. The page cache was never dropped.

**Memory.** Each turn of `churn` makes and deletes as many files as were loaded, and reads the memory as the load ends.
In these eight turns it stayed under 79 for four turns, and rose in the three that refused some
of the load (0.02 to 0.8%). The last three missed the limit on p99, with 66, 107 and 27 ms. On a busy machine an older commit reached
86.7. The store alone, with every file replaced three times, goes from 66.6 to 69.4
(`cbfb44a`, `cargo run --release -p gridlog-metadata --example measure -- 20`). [The rest](memory.md)
is mostly holes and free memory that bursts leave. **Small replicas miss by more:** those of 5 million files had 85 bytes
a file after `large 20000000 2600000` at `8f93987`.

**It levels off,** as two longer runs on a million files [show](memory.md#churn-levels-off). In 32 turns the replica grew for the first ten, and then stayed
between 261 and 300 MiB. That growth is the stored results of each turn's clients, which hang up without closing their sessions, and it ends
when the first of those expire. Under one load that kept its sessions for 22 turnovers, a replica with a limit of 128 MiB took 136 to 151, against a bound of 256.
The run on 20 million files was not repeated, so its target still counts as missed.

**Writes alone,** with each replica held to one core, on 4 million files, at `f9705dc` on the quiet machine:

| `shards …` | Writes/s | Against one shard | What stops it |
| --- | --- | --- | --- |
| `1 260000` | 286,000 | | The replicas' cores |
| `2 500000` | 500,000 | 1.7 | The same |
| `4 900000` | 900,000 | 3.1 | The same |
| `8 1200000` | 1,320,000 | 4.6 | The two proxy leaders, and the disk |
| `8 1300000 --proxies 4 --grid 2x2`, twice | 1,560,000 and 1,300,000 | 5.5 and 4.5 | The disk's tail; at 1.7 million, a replica's core too |

**Eight shards outgrow the log of one machine.** A proxy leader sends each write five times, and two of them
[are full](four-hundred-million.md#eight-shards) at about 1.5 million a second. Four carry more, but then
19 or 20 nodes sync 1.1 to 1.7 GB/s on the one disk, and p99 passes its limit. At `d7a5a05` the Xeon gave
288,000, 540,000, 1,056,000 and 1,219,000.

The manual gave these figures of builds before release 0.2.0. Moving 40 million files (2.7 GiB) under 200,000 operations a second took 33 and 43 s, and the longest gap between answers was 29 ms.
Four shards gave 3.1 times the writes of one, and eight gave 4.6 times, sharing one disk and two proxy leaders. With the usual mix, one partition on 2 replicas of 3 lanes [saturated](one-machine-bottlenecks.md) at 250,000 to 330,000 writes a second.

### From plain MultiPaxos, one role at a time

One run each of `ablation larchmont GUESS` and `ablation frontends GUESS`, with
`TRIAL=3 BENCH='--files 4000000'`, at `bb9f84b` (the fifth and sixth rows at `b7aae57`). There is a frontend
for each 130 requests a second. Beside each rate is the busiest thread at that rate.

| Moved to processes of their own | Pipelined | Bottleneck | Frontends | Bottleneck |
| --- | --- | --- | --- | --- |
| Nothing: plain MultiPaxos | 1,188,000 | The leader's process, 89% | 46,000 | The leader's process, 90% |
| Proxy leaders | 965,000 | The same, 89% | 46,000 | The same, 91% |
| and acceptors | 1,062,000 | The same, 91% | 43,000 | The same, 88% |
| and replicas | 796,000 | The same, 90% | 43,000 | The same, 85% |
| and unbatchers | 1,560,000 | The same, 96% | 83,000 | The same, 94%, and an unbatcher, 99% |
| and batchers | 2,471,000 | A replica, 77% | 91,000 | An unbatcher, 80% |
| The full layout: 2 shards, and 10 batchers for frontends | 3,080,000 | The machine's cores | 429,000 | The batchers, 75%, and the load |

**Plain MultiPaxos with batching does well on one machine:** 18 times ZooKeeper, on 5 cores. With batches,
ordering is cheap, and the leader's thread is full of its clients' requests and replies. So moving out the
proxies, acceptors and replicas gains nothing, and the last even costs a third, since that thread must
now send reads and receive their results. The gain comes when the clients leave it: in the end 2.6 times
for pipelined clients, and 9 times for frontends.

### Two trade-offs

Three alternating rounds of `hold larchmont 6 1500000` on 4 million files (`fb4e93b`, 4 shards, busy). Seven of 12 runs
met a stall, in every layout, so only medians and CPU are compared. The [journal](trade-offs.md)
has the other trade-offs.

| | Median write, ms | CPU an operation, µs |
| --- | --- | --- |
| A majority of 3x1; 3 batchers and 3 unbatchers apart | 3.9, 3.9, 4.5 | 9.7, 9.1, 8.8 |
| `Q = R` on 2x2 | 4.4, 4.7, 7.9 | 9.5, 8.5, 8.2 |
| Together, in 3 processes | 6.0, 8.8, 5.6 | 8.2, 7.9, 8.0 |
| Together, in 6 processes | 4.2, 6.4, 5.2 | 9.7, 9.4, 8.9 |

The default, the first row, had the lowest median in every round. `Q = R` must wait for the slower of
two disks. Together saves CPU only by having fewer processes, and so larger batches.
