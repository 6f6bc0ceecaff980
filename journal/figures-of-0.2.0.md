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
