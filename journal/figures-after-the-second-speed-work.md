# The figures after the second speed work

`627bd527` and `db916e27` ran alternately, three times each, on 32 quiet AMD EPYC cores that also ran the load. [Performance](../docs/performance.md#method) has the commands. Each figure is a search with trials of 3 or 5 s, in steps of 7 to 10%.
The host withheld at most 0.4% of the CPU. No answer was wrong. Nobody read the metrics meanwhile, which the production settings ask for.

| Millions a second | `db916e27`, in its published layout | The same layout now | On three servers now | Medians' ratio |
| --- | --- | --- | --- | --- |
| Production settings | 1.10, 1.10, 0.96 | 1.22, 1.22, 1.22 | 1.66, 1.90, 1.78 | 1.11, and 1.62 |
| Frontends | 0.50, 0.50, 0.45 | 0.79, 0.79, 0.86 | 0.88, 1.06, 0.88 | 1.60, and 1.78 |
| The log alone | 5.0, 5.0, 4.7 | 4.7, 5.0, 5.0 | | 1.0 |
| The mix over 1,000 volumes | 2.64, 2.64, 2.40 | 2.40, 2.40, 2.40 | | **0.91** |

| µs an operation, with the load's | `db916e27` | The same layout now | On three servers now |
| --- | --- | --- | --- |
| Production settings | 20.7 to 22.7 | 18.0 to 18.2 | 10.8 to 12.0 |
| Frontends | 47.8 to 51.7 | 25.7 to 27.7 | 21.7 to 25.1 |
| The log alone | 4.3 to 4.7 | 4.2 to 4.8 | |
| The mix over 1,000 volumes | 8.6 to 9.2 | 8.3 to 8.7 | |

- **The mix lost a step.** At 2.64 million its p99 was 31 to 189 ms, and the busiest thread was a batcher's, at 81 to 86%. In the old build that ran at 76 to 78%, at the same rate or a higher one. It was [traced later](stalls-and-the-batcher.md#the-mix-over-1000-volumes). At 2.4 million the new build's p99 was 11 to 17 ms.
- **A fresh volume** at a million a second now has a writes' p99 of 11 to 14 ms, and moves nothing. The old build had 74 to 98 ms, and moved 600 MB.
- **The frontends' gain includes the load generator's,** since it uses the client library. Its own part is about 5%.
- `db916e27` did not run in its best known layout, so the ratios include what the settings gain.

## Ten minutes

Each ran once, with production settings and the metrics read every second. Nothing was refused or wrong. **Both missed the limit,** so neither build's highest rate for ten minutes is known.

| | Rate | p99 of writes and reads, ms | Lost service, s | CPU withheld |
| --- | --- | --- | --- | --- |
| `627bd527`, on three servers | 1.8 million | 66, 55 | 1.8 | 0.04% |
| `db916e27` | 0.95 million | 38, 18 | 0.1 | 0.5% |

[Earlier runs](holding-the-rate.md) held 1.5 million for 600 s, and 0.75 million with `db916e27` for 483 s. So the new build's limit is between 1.5 and 1.8, and the old one's between 0.75 and 0.95, if hosts are alike.
