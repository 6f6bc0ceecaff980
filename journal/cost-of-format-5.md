# What format 5 and its fixes cost

**A write takes about half a millisecond longer at a moderate load. The highest rate that holds, and the CPU for each operation, did not change.**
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
