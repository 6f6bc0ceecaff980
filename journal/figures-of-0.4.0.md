# The figures of release 0.4.0

[The manual](../docs/performance.md) has the commands, and [this folder](figures-of-0.4.0) has the plans of the runs and their scripts. A virtual machine of 32 AMD EPYC cores ran each cluster and its load.
There were two sittings, each on a fresh machine, so compare figures only within one. No run is left out. No answer was wrong, and the replicas agreed after every reported trial.
The programs were release builds without debugging information. Latencies are in ms.

## The first sitting

The program was `0f92fe7e` with the new version number. It lacks the changes of the release's last hours.

### Against other systems

Three rounds. Each entry is thousands a second, with its p99. The last column is the CPU that the host withheld.

| System | Round | Trials, in order | % |
| --- | --- | --- | --- |
| etcd, at depths of 384, 512, 640, 768 and 1,536 | 1 | 61.8 (13.7), 70.6 (16.1), **79.6** (18.1), 83.9 (20.6), 94.2 (33.2) | 0.0 |
| | 2 | 47.2 (18.3), **67.7** (18.0), 57.6 (23.7), 60.8 (26.2), 72.1 (43.3) | 4.0 |
| | 3 | **48.3** (17.5), 55.3 (20.2), 61.1 (21.9), 68.5 (26.9), 81.0 (39.9) | 2.6 |
| ZooKeeper, at 1,536 four times, then 1,024, 768, 640, 512 and 384 | 1 | 93.6 (74), 65.8 (78), 101.9 (72), 108.1 (28), 91.4 (27), 84.6 (20.1), **77.8** (18.3), 71.7 (15.7), 65.8 (13.5) | 2.1 |
| | 2 | 90.8 (35), 94.5 (34), 100.1 (31), 106.4 (28), 84.2 (26), 69.2 (25), 64.5 (21.6), **58.4** (19.1), 48.1 (18.1) | 8.6 |
| | 3 | 90.5 (33), 92.4 (35), 94.3 (34), 91.6 (34), 88.0 (25), 75.0 (22), 72.5 (20.3), **65.0** (17.9), 56.1 (14.9) | 7.3 |
| The NameNode, at 256 twice, 384 and 512 | 1 | 35.2 (12.3), 41.6 (10.9), 46.4 (12.6), **47.2** (14.9) | 0.1 |
| | 2 | 31.8 (14.3), 39.5 (10.7), **40.6** (15.7), 40.1 (18.1) | 0.1 |
| | 3 | 32.5 (13.3), 41.9 (10.3), 42.2 (13.9), **42.7** (17.3) | 0.1 |
| Aeron, offered 1, 0.5, 1, 1.5, 2 and 3 million | 1 | 995 (36), 496 (54), 994 (35), 1492 (28), 1925 (77), 1980 (1023) | 0.0 |
| | 2 | 992 (39), 495 (55), 990 (37), 1422 (44), 1773 (255), 1598 (1744) | 0.0 |
| | 3 | 993 (37), 497 (58), 987 (42), 1481 (44), 1986 (36), 1994 (1008) | 0.0 |
| One stream: p99 until acknowledged, and until followed | 1 | 1494 (13.3, 16.5), 1991 (11.2, 13.2), 2988 (13.3, 16.2), **3971** (14.8, 23.6) | 0.0 |
| | 2 | 1493 (17.2, 20.2), **1988** (14.7, 16.9), 2982 (22.2, 28.6), 3960 (21.2, 35.3) | 0.0 |
| | 3 | 1493 (15.6, 18.6), 1990 (13.1, 15.1), 2981 (16.8, 22.2), **3963** (18.5, 29.5) | 0.0 |
| The mix | 1 | **2400** (13.9) held, 2640 (34.7) did not | 0.1 |
| | 2 | **2400** (18.5) held, 2640 (25.4) did not | 2.6 |
| | 3 | **1800** (13.7) held, 1950 (44.5) did not | 0.2 |

- By medians, the mix is 35 times etcd, 37 times ZooKeeper and 56 times the NameNode. Our worst round is 23 times the best round of any of them.
- **The host withheld more from ZooKeeper and etcd than from gridlog,** so their first rounds are the fairest. They held 86,000 and 67,000 [beside 0.2.0](figures-of-0.2.0.md).
- **The mix's third round is a quarter lower,** on a calm host. We did not find why.
- Aeron's median is again about 20 ms at every rate that it carries. We have not explained that, so better tuning may exist. Hadoop's NNThroughputBenchmark was not run again, and has left the manual.

### Features

The host withheld at most 1.2% of the CPU.

| | Three runs | What the manual said |
| --- | --- | --- |
| Production settings on three servers, with the metrics read, k/s | 1531 three times, with a writes' p99 of 18.0, 16.2, 17.0. 1641 did not hold | 1663 to 1900, on another host and with no reader |
| `rm -r` of 5 million files, ms | 22, 22, 24 | 15 to 21 |
| Files freed, k/s | 1659, 1702, 1680 | 2100 to 2300 |
| A restore on 32 cores, s | 1.53, 1.56, 1.59 | 1.3 to 1.5 |
| The same on four | 1.68, 1.80, 1.81 | 1.5 to 1.6 |
| 10 million files imported: resident bytes a file | 74.5, 74.4, 74.9 | 73 |
| A restart after that, s | 2.0, 1.9, 1.7 | 2.0 to 2.6 |
| Sixteen streams, fresh, at 3 million: the followers' p99 | 42, 59, 53 | |
| The same at 4 million, just after | 22.6, 23.3, 23.7 | |
| An upgrade from 0.3.0 at 1,122,000 a second: service lost, s | 0.60, 0.62, 0.48 | 0.002 to 0.005 |
| Its writes' p99 over 25 s, and longest gap | 388, 427, 349; 311, 281, 210 | 30 to 34 |

- **The manual understated an upgrade's cost a hundredfold.** Its figure was of [an early build that was upgraded to an edited copy of itself](rolling-upgrades.md#what-it-costs). This one is the upgrade that users will make.
  Nothing was refused. We did not trace whether the restarts or `upgrade finish` cost the most.
- **Freeing is a fifth slower than the manual said, and a restore a tenth.** Those figures were from other hosts, and 0.3.0 did not run beside these, so we cannot say whether the code or the host is the cause.
- The cost of metrics was not measured by itself, and has left the manual. The figures with production settings now include their reader.
- The optimized build failed here, most likely because this machine lacked `llvm-profdata`, which we had forgotten to install.

### A thousand nodes

The builds alternated, the old one first, at 2,000 requests a second. The host withheld at most 0.8%, and nothing was refused. **The release is no worse than 0.3.0.**

| | `db916e27` | New |
| --- | --- | --- |
| Start, s | 10.5, 7.9, 6.8 | 8.2, 7.3, 7.5 |
| Cores while idle | 7.7, 8.0, 6.8 | 8.1, 6.8, 6.8 |
| Cores under load | 22.2, 22.3, 22.0 | 22.4, 22.8, 22.1 |
| Writes' median | 9.1, 6.9, 7.8 | 9.0, 8.6, 6.2 |
| Writes' p99 | 59, 34, 37 | 47, 35, 26 |
| Reads' p99 | 47, 31, 29 | 35, 28, 23 |

## The second sitting

The program was `c41dc8f1`, whose product is the release's. The builds took turns for three rounds. Each entry is thousands a second, with the writes' p99, the µs an operation and the percentage of CPU that the host withheld.

| Load | Build | Round 1 | Round 2 | Round 3 | Did not hold |
| --- | --- | --- | --- | --- | --- |
| Production settings | `db916e27`, published layout | 938 (14.0, 23.2, 0.1) | 703 (19.7, 28.0, 4.3) | 396 (11.6, 44.0, 3.6) | 1000, 750, 422 |
| | New, three servers | 1980 (15.3, 10.3, 0.0) | 1160 (17.7, 14.3, 3.0) | 1547 (15.5, 12.0, 0.9) | 2178, 1238, 1650 |
| | Optimized | 2160 (16.2, 9.3, 0.1) | 1800 (17.1, 10.5, 1.1) | 2160 (17.9, 9.4, 0.3) | 2376, 1980, 2376 |
| Frontends | `db916e27`, published layout | 450 (16.8, 51.1, 0.1) | 394 (16.5, 57.8, 0.4) | 450 (16.0, 50.5, 1.9) | 495, 422, 495 |
| | New, three servers | 880 (19.9, 24.8, 0.0) | 825 (18.1, 26.8, 0.1) | 770 (16.8, 25.2, 4.3) | 968, 880, 825 |
| The mix | `331305f` | 1700 (17.7, 13.0, 0.9) | 1870 (18.3, 12.2, 0.2) | 2040 (18.0, 10.8, 0.0) | 1870, 2040, 2244 |
| | `db916e27` | 2400 (18.9, 9.3, 0.1) | 2250 (12.5, 9.5, 0.0) | 2400 (16.3, 8.7, 0.1) | 2640, 2400, 2640 |
| | New | 2640 (15.5, 8.3, 0.1) | 2400 (11.3, 8.5, 0.1) | 1950 (13.9, 9.4, 5.5) | 2880, 2640, 2100 |
| | Optimized | 2880 (11.9, 7.3, 0.1) | 2880 (18.6, 7.6, 0.5) | 3456 (19.3, 6.3, 0.1) | 3168, 3168, 3802 |
| The log alone | `331305f` | 2772 (13.7, 7.0, 0.7) | 2310 (19.7, 7.8, 4.3) | 2310 (17.1, 8.0, 0.7) | 3024, 2520, 2520 |
| | `db916e27` | 3234 (14.4, 6.1, 3.0) | 4600 (12.7, 4.7, 0.4) | 5060 (18.4, 4.3, 0.2) | 3450, 5060, 5520 |
| | New | 5060 (15.4, 4.2, 0.1) | 4600 (15.6, 4.6, 1.7) | 5060 (15.4, 4.3, 0.7) | 5520, 5060, 5520 |

- **With production settings the medians' ratio is 2.2, and that flatters us.** The host disturbed two of the old build's runs. To save time it got 40 s to spread its volume, where it used to get 50 or 70, and in round 2 it had not finished.
  It refused 43,000 and 142,000 requests in those seconds of rounds 1 and 2. Against its best result here, the 1100 below, the new median is **1.4 times,** and the calm first round 1.8 times.
- **Frontends gain 1.8 times,** with the change of layout. The search opens a connection for each 130 requests a second, so the README's "30,000 connections" was wrong.
- **The mix is level with `db916e27`,** and 1.3 times the first version. The log alone is 1.1 and 2.2 times, and the first of those is within the noise.
- **The optimized build** held 1.4 and 1.2 times the plain build's medians, on workloads that trained it, and the host disturbed it less. At a million a second it took 12.3, 13.7 and 12.7 µs, against 14.5, 15.6 and 14.9.

**Ten minutes,** once, at 85% of the short trials' median: 1.3 million held, with medians of 6.4 and 4.8 and p99s of 12.0 and 7.7. The host withheld 0.1%. Nothing was refused, the longest gap was 21, and no request took over 100.
So [the stalls](stalls-and-the-batcher.md#the-stalls) did not show, though this rate is lower than the 1.5 million at which they did. The replicas ended at 121 bytes for each loaded file, which includes the names that the mix adds.

These ran only once, with at most 0.4% withheld:

| | `db916e27` | New |
| --- | --- | --- |
| `lease-heavy` | 1544 (20.0, 14.0) | 1900 (19.2, 10.5) |
| `store`, on 4 million files | 525 (19.7, 39.0) | **422** (15.8, 41.8) |
| Requests refused in its first 10 s, at 400,000 a second | 188,662 | 89,546 |
| Production settings in the old build's [best known layout](figures-of-0.4.0/by-zone.sh) | 1100 (17.7, 16.7) | |
| A lone write's and read's medians | 1.87, 0.49 | 1.87, 0.57 |
| An idle node's mean, % of a core | 1.0 | 1.1 |
| The log alone, in memory, as a diagnosis | | 6600 (18.6, 3.7) |

**`store` was a fifth slower than in 0.3.0.** Both volumes were still being spread when the search began, so one run does not settle it. The first version held 650 (14.1, 21.8) with production settings, also once.

There was no time for ten minutes of `db916e27`, for the first version's frontends, for the new build with separate roles, or for the optimized build on the other rows. The table of interfaces had three runs, without 0.3.0 beside it.

## The production figure again

`0fe31030` and `db916e27` then alternated three times on another machine, with the same commands. The old build got 50 s to spread its volume.

| | Millions a second | Seconds that the machine's cores waited for their host |
| --- | --- | --- |
| `db916e27`, in its published layout | None within the 112 s that it had, 0.74 and 1.16 | 414, 31, 3 |
| 0.4.0, on three servers | 1.65, 1.98, 1.98 | 73, 2, 3 |

The old build's second search was ended by that limit too, just after it had printed its result. Only the third pair was calm for both, and its ratio is 1.7. The same runs confirmed [that `store` is slower](bugs/store-workload-is-slower.md).
