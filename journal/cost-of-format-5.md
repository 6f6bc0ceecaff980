# What format 5 and its fixes cost

**A write takes about half a millisecond longer at a moderate load, and the CPU for each operation is within a few percent. The highest rate that holds has [fallen](#the-highest-rates-at-d1424ed8).**
The likely cause is that a vote now waits for [a second sync](bugs/damaged-last-commit-passes-for-torn.md). We timed the fixes together, so that is not shown here.
Slower disks pay more: that page has a lone write going from about 10 to 18 ms with syncs of 5 ms.

## Method

Release 0.2.0 (`0e6eee9a`) and `2f642b7d` ran in turn, three times each, on an idle machine with 32 cores. The loads are those of
`scripts/figures.sh hold`. No run had a refusal or a wrong answer. The host was noisy during the first pair, and we kept it.
Fixes after `2f642b7d` are not in these figures.

| Load | Figure | 0.2.0 | With the fixes |
| --- | --- | --- | --- |
| One write at a time, 100 a second | p50, ms | 2.04, 1.49, 1.65 | 1.92, 1.97, 1.77 |
| The mix at 1.0 million a second | Write p50, ms | 5.01, 4.96, 5.01 | 7.06, 5.52, 5.58 |
| The mix at 2.4 million | Write p50, ms | 7.83, 7.80, 7.86 | 13.36, 7.83, 8.61 |
| | Write p99, ms | 17.4, 13.7, 13.9 | 24.0 (does not hold), 12.9, 18.8 |
| | CPU for each operation, µs | 9.14, 9.01, 9.14 | 9.03, 9.05, 9.14 |
| The mix at 2.8 million, which holds for neither | Write p99, ms | 34.5, 22.6, 26.4 | 95, 32.4, 32.4 |
| 900,000 a second in one volume of 4 million files, with three replicas and TLS, twice in each run | Write p99, ms | 19.1 and 19.1, 11.5 and 11.7, 13.3 and 13.5 | 33.0 (does not hold) and 16.6, 13.2 and 13.4, 12.7 and 13.0 |

Both trials that did not hold were in the noisy pair, in which 0.2.0 held. So the second sync may leave less room on a slow disk.
Three runs cannot settle that.

## With the fixes up to `a72fabe9`

These include the servers' checks of what a sidecar sends. The method is the same, with 4 million files and trials of 5 s. No run had a refusal or a wrong answer.
The host was noisy during the second run with the fixes.

| Load | Figure | 0.2.0 | With the fixes |
| --- | --- | --- | --- |
| The mix at 1.0 million a second | Write p50, ms | 4.89, 5.04, 5.07 | 5.25, 5.48, 5.67 |
| The mix at 2.4 million | Write p50, ms | 7.58, 8.39, 10.40 | 10.74, 10.51, 10.39 |
| | Write p99, ms | 13.8, 18.9, 23.7 (does not hold) | 24.2, 22.3, 20.3 (none holds) |
| | CPU for each operation, µs | 9.14, 9.12, 8.91 | 9.46, 9.17, 9.04 |
| 2,300 frontends at 300,000, through six sidecars with TLS | Write p50, ms | 6.05, 6.53, 6.38 | 6.80, 18.21 (does not hold), 7.35 |
| | CPU for each operation, µs | 64.6, 67.1, 65.3 | 67.9, 57.6, 67.4 |

**2.4 million a second held in two runs of three for 0.2.0, and in none with these fixes.** We have not traced that to a fix.

## With the fixes up to `2f60ad9d`

The method is the same. At 500 requests a second, each write is nearly alone. No run had a refusal or a wrong answer.

| Load | Figure | 0.2.0 | With the fixes |
| --- | --- | --- | --- |
| The mix at 500 a second | Write p50, ms | 1.93, 1.65, 1.78 | 2.19, 2.13, 1.71 |
| The mix at 1.0 million | Write p50, ms | 5.12, 5.15, 5.07 | 5.51, 5.40, 5.38 |
| The mix at 2.4 million | Write p50, ms | 10.69, 8.42, 7.94 | 12.36, 8.99, 8.94 |
| | Write p99, ms | 21.3 (does not hold), 14.9, 16.2 | 30.9, 27.5 (neither holds), 18.6 |
| | CPU for each operation, µs | 9.15, 9.15, 9.20 | 9.40, 9.20, 9.30 |
| 2,300 frontends at 300,000, through six sidecars with TLS | Write p50, ms | 6.78, 6.47, 6.31 | 7.10, 6.85, 6.78 |
| | CPU for each operation, µs | 67.7, 66.8, 66.9 | 68.1, 68.2, 68.1 |

2.4 million is at the edge for both, and the fixes still hold it less often.

## The highest rates at `d1424ed8`

These are the searches of [the manual](../docs/performance.md#method). The builds alternated, 0.2.0 first. No reported trial had a refusal or a wrong answer.
The cores waited for their host for 20, 220 and 26 s in the runs of 0.2.0, and for 71, 83 and 93 s in the others, out of about 8,000 s each.
Later fixes are not in these figures.

| Load | Figure | 0.2.0 | With the fixes |
| --- | --- | --- | --- |
| The mix | Held, k/s | 2400, 1875, 2400 | 2200, 1625, 1406 |
| | Did not hold, k/s (writes' p99) | 2640 (21.6), 2000 (22.2), 2640 (27.6) | 2400 (22.8), 1750 (34.7), 1500 (27.9) |
| Production settings | Held, k/s | 1210, 1031, 1210 | 1031, 1100, 1100 |
| While that volume is spread | Writes' p99, ms | 43.4, 59.5, 38.9 | 42.1, 43.6, 38.7 |
| | Resident bytes a file | 95.2, 98.4, 93.4 | 97.6, 96.9, 96.9 |
| Frontends | Held, k/s | 518, 475, 518 | 475, 475, 432 |
| The log alone | Held, k/s | 5000, 5000, 5000 | 4375, 5000, 4688 |
| The mix at 500 a second | Write p50, ms | 1.83, 1.61, 1.75 | 1.83, 1.74, 1.95 |
| 10 million imported files | Resident bytes a file | 73.1, 73.3, 73.7 | 73.4, 73.4, 73.0 |
| | The store's own count | 73.9, 76.9, 76.9 | 75.0, 76.8, 74.8 |
| | A restart, s | 2.2, 2.0, 2.6 | 2.5, 2.0, 2.6 |

**By the medians the mix holds 32% less, and the other three loads 6 to 9% less.** A file takes no more memory.
The mix failed on its p99 at rates that the first run held, and the host was busier in two of the three pairs. So part of that loss may be noise.
But every comparison on this page has the same sign. We have not traced it, and the second sync is the first suspect.

An upgrade from 0.2.0 under the mix at 10,000 a second, on four cores (`scripts/figures.sh roll 10000 60`), refused nothing and gave no wrong answer. Its replicas agreed.
