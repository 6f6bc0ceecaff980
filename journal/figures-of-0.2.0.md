# The figures of release 0.2.0

[The manual](../docs/performance.md) has the commands. The release is `442d5617`, a plain release build. A virtual machine of 32 AMD EPYC cores ran the cluster and the load. No run is left out.

## Against 766c1b1c

The builds alternated, the old one first. Every reported trial had no wrong answer, no refusal and replicas that agreed. The host withheld up to 0.6% of the CPU in the old build's first run, and at most 0.1% in the rest.

| Load | Build | Held, k/s | Writes' p99, ms | Reads' p99, ms | µs an operation | Did not hold, k/s (writes' p99) |
| --- | --- | --- | --- | --- | --- | --- |
| The mix | Old | 2400, 2400, 2400 | 14.1, 13.6, 12.6 | 12.0, 11.7, 10.8 | 9.45, 9.47, 9.50 | 2640 (26.1), 2640 (24.0), 2640 (24.7) |
| | 0.2.0 | 2400, 2640, 2640 | 13.5, 20.0, 17.3 | 10.4, 19.7, 15.0 | 9.37, 8.95, 8.91 | 2640 (21.6), 2880 (32.3), 2880 (22.1) |
| Production settings | Old | 1100, 1100, 1210 | 18.9, 15.2, 19.3 | 12.7, 9.8, 14.8 | 21.19, 21.20, 19.77 | 1210 (20.0), 1210 (24.7), 1320 (24.0) |
| | 0.2.0 | 1210, 894, 1210 | 19.2, 14.5, 20.0 | 14.5, 9.4, 14.6 | 19.63, 24.76, 19.50 | 1320 (29.6), 963 (24.8), 1320 (40.1) |
| Frontends | Old | 432, 396, 432 | 19.5, 16.5, 18.2 | 18.1, 14.7, 16.2 | 54.28, 57.98, 53.97 | 475 (27.3), 432 (75.2), 475 (25.7) |
| | 0.2.0 | 518, 518, 518 | 19.7, 18.2, 19.1 | 17.4, 15.9, 16.8 | 47.10, 46.63, 46.84 | 570 (32.8), 570 (32.4), 570 (26.7) |
| The log alone | Old | 4375, 4688, 4063 | 18.3, 19.3, 13.5 | | 5.06, 4.77, 5.41 | 4688 (51.1), 5000 (22.4), 4375 (38.4) |
| | 0.2.0 | 5000, 5000, 5000 | 11.2, 11.2, 10.6 | | 4.40, 4.38, 4.35 | 5500 (24.5), 5500 (25.7), 5500 (22.1) |

The ratios of the medians are 1.10, 1.10, 1.20 and 1.14. Only on the last two is every new run above every old one. **With production settings the release's second run is the worst of all six.**
Its writes' p99 failed at rates at which its reads' was low. The cause was not looked for.

Neither build keeps 20 ms in the 70 s in which one volume is spread under a million operations a second:

| Build | Writes' p99, ms | Reads' p99, ms | Longest gap, ms | MB moved | Resident bytes a file |
| --- | --- | --- | --- | --- | --- |
| Old | 40.3, 35.3, 31.6 | 30.3, 21.9, 20.4 | 13, 45, 15 | 902, 895, 894 | 93.2, 93.6, 93.2, which are two thirds of what its script prints |
| 0.2.0 | 33.9, 33.1, 31.0 | 21.6, 18.6, 18.8 | 45, 40, 35 | 602, 617, 604 | 95.7, 95.7, 95.5 |

## Against other systems

Three rounds were planned, and there was time for one. Its script is `others.sh` in commit `bab940f2`. The host withheld at most 0.5% of the CPU. Each entry is k/s, with the p99 in ms.

| System | Trials, in order |
| --- | --- |
| 0.2.0, the mix | 2640 (17.3) held, 2880 (23.5) did not |
| `766c1b1c` | 2400 (16.1) held, 2640 (25.8) did not |
| `331305f` | 1870 (17.1) held, 2040 did not |
| etcd, at depths of 256, 384, 512, 768 and 1,536 | 44.5 (13.3), 55.9 (14.5), 66.6 (17.7), 77.9 (24.4), 91.3 (34.7) |
| ZooKeeper, at 1,536 four times, then 1,024, 768, 512, 384 and 256 | 89.7 (67.9), 56.6 (76.1), 108.4 (29.1), 110.9 (25.4), 96.6 (21.9), 86.1 (20.0), 78.3 (14.4), 65.6 (13.9), 56.5 (10.6) |
| The NameNode, at 256 twice, 384 and 512 | 36.2 (11.4), 43.9 (10.2), 42.7 (14.1), 43.8 (16.9) |
| NNThroughputBenchmark | create 11.4, fileStatus 556, rename 16.2, delete 19.3 |
| Aeron, offered 1, 0.5, 1, 1.5, 2 and 3 million | 987 (36.8), 492 (53.3), 994 (36.3), 1488 (27.4), 1954 (75.8), 2022 (959) |
| The same, spinning | 987 (50.7), 476 (84.9), 951 (47.4), 1490 (83.5), 1857 (161), 1805 (1312) |
| 0.2.0, one stream | 498 (8.7), 996 (9.6), 1493 (12.2), 1991 (15.2), 2982 (31.0) |
| 0.2.0, the log alone, twice | 5000 (13.7 and 13.0) held, 5500 (23.3 and 26.2) did not |

**Tuning.** The NameNode carried 14,000 calls a second with a fair lock, 16 handlers and 200,000 files. With an unfair lock and 30,000 files it carried 27,000, and then 50,000 with four handlers. Fewer were not tried.
ZooKeeper needs about 20 s to warm up. On a host that withheld much CPU, etcd carried 16,000 to 24,000. Aeron's median of 20 ms at every rate is unexplained, so better tuning may exist.
