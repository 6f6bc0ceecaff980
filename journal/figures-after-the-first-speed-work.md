# The figures after the first speed work

Two sets of runs alternated release 0.3.0 (`db916e27`) with the new code, three times each, on 32 AMD EPYC cores that also ran the load. The commands are in [docs/performance.md](../docs/performance.md#method).
No answer was wrong, and the replicas agreed. Rates are in millions a second, from trials of 3 to 5 s. **No rate has been held for ten minutes.**

| Load | 0.3.0 | New | Ratio of the medians |
| --- | --- | --- | --- |
| Production settings. The new code, `9934aede`, on three servers with pinned lanes | 1.10, 0.89, 1.03 | 1.50, 1.80, 1.41 | 1.45 |
| The same with `91450a17`, as are all the rows below | 0.72, 0.89, 1.03 | 1.13, 1.40, 1.60 | 1.57 |
| Production settings, both in the layout of separate roles | The same runs | 0.91, 1.22, 1.14 | 1.27 |
| Frontends through sidecars | 0.27, 0.50, 0.54 | 0.45, 0.54, 0.50 | 1.00 |
| The log alone | 3.75, 4.38, 5.00 | 4.69, 5.00, 5.00 | 1.14 |
| The mix over 1,000 volumes | 2.10, 2.40, 2.40 | 2.25, 2.64, 2.64 | 1.10 |

The ranges overlap in the last four rows, so only the servers show a clear gain. The host withheld 288 core-seconds in the first run of 0.3.0 in the second set, 107 in its second run of the first set, and at most 29 in any other.
We did not run 0.3.0 in its best known layout. An earlier study had it at 1.0 million there.

Before each search, a fresh volume was offered a million a second, for 50 s or on servers for 30. In the second set:

| | 0.3.0 | New, separate roles | New, servers |
| --- | --- | --- | --- |
| Writes' p99, ms | 540, 162, 129 | 23, 58, 24 | 22, 32, 12 |
| CPU an operation, with the load's, µs | 20.8, 21.4, 21.4 | 21.0, 21.7, 21.1 | 16.9, 16.1, 15.3 |
| Moved by the planner, MB | 611, 603, 597 | 0, 94, 0 | 0, 0, 0 |
| Resident bytes a file | 99, 95, 96 | 82, 84, 82 | 78, 78, 78 |

## What this says

- **The cheaper lanes do not show in a cluster's CPU.** A write takes a third less time in the replay on one core, yet with separate roles an operation costs what it did. We do not know why. The replicas take 10 to 11 µs an operation,
  and waking their threads may be more of that than the replay assumes. That needs a profile before more work on instructions.
- **The rate gives out in stalls, with CPU to spare.** A step above each held rate, the servers' p99 jumped from about 15 ms to 46 or more, with no thread over 80% busy. [The shared disk](servers.md) is the known cause.
- **Frontends have gained nothing.** What is left there is [four system calls a request](cheaper-clients.md).

The aims were twice the production rate and 1.5 times the frontends', at the least. Both are missed.
