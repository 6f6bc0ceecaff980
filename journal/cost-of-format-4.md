# What format 4 and its fixes cost

**The question.** Since `766c1b1c` the code has gained checks of memory, audited snapshots, records with data, and two changes that were meant to [win back the tail](winning-back-the-tail.md).
Each was measured alone, mostly on a busy machine. This measures them together.

`766c1b1c` and `fdc4d01a` ran alternately, three times each, on 32 quiet AMD EPYC cores that also ran the load. The commands are those of [the page of figures](../docs/performance.md#method). No run is left out.
The host withheld at most 0.9% of the CPU. No answer was wrong. `fdc4d01a` lacks two later changes, the inlining in [records](records.md) and the counts in [growth](growth.md).

| Millions a second, with p99 within 20 ms | `766c1b1c` | `fdc4d01a` | Ratio of the medians |
| --- | --- | --- | --- |
| The mix | 2.40, 2.40, 2.40 | 2.20, 2.40, 2.40 | 1.00 |
| Production settings | 1.32, 1.21, 1.32 | 1.03, 1.10, 1.10 | **0.83** |
| Frontends | 0.36, 0.40, 0.43 | 0.43, 0.48, 0.43 | 1.09, within the old range |
| The log alone | 4.38, 4.69, 4.06 | 5.00, 5.00, 5.00 | 1.14 |

| | `766c1b1c` | `fdc4d01a` |
| --- | --- | --- |
| Replicas' cores, the mix at 2.4 million | 10.7, 10.9, 10.7 | 12.2, 12.4 |
| Replicas' cores, one volume at 1.0 million | 11.4 to 11.7 | 13.0 to 13.2 |
| Writes' p99 while that volume spreads, ms | 44.7, 31.2, 28.5 | 48.6, 44.2, 38.4 |
| CPU an operation of the log alone, µs | 5.10, 4.77, 5.43 | 4.45, 4.37, 4.43 |

**Production settings have lost a sixth of their rate,** and every new run was below every old one. The namespace's replicas take 13% more CPU. We had expected 2 to 3% of all CPU from the checks of pages, and about 5% of a write from the new record.
The log alone has no pages to check, and gained. That is probably the new rule for checkpoints, but these runs do not separate it from the other changes.

A search resolves only 10%, so the equal medians of the mix can hide a loss of that size.

`spread` in `scripts/figures.sh` divides resident bytes by two replicas whatever the layout, so with three it printed 137 to 145 bytes a file. The true figures are two thirds of those, 91 to 96, for both builds.
