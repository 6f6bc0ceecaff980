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

## A profile that did not settle it

`766c1b1c` and `833164c2` were then profiled alternately, three times each, with production settings, 8 million files and a million operations a second. **Both builds were overloaded in all six runs,**
and we do not know why. The runs differed from those above in their size, in a separate step for loading, and in `perf` itself. The old build refused 1.7 to 4.8 million requests and the new one 3.1 to 5.9.
The replicas took about 10 cores in both, so the 13% did not show.

| Samples of the replicas in 10 s, the median of three runs | `766c1b1c` | `833164c2` |
| --- | --: | --: |
| All | 52,530 | 53,867 |
| `scan_leaves` and `read_all` | 506 | 1,877 |
| Decoding | 1,839 | 2,745 |
| `Separators::rank`, `Page::find` and `Page::entry` | 1,192 | 1,990 |
| `audit_entry` | 0 | 779 |
| `memmove` | 4,002 | 3,170 |

The clearest difference is the user time of the threads that write checkpoints, which rose from 4.4 to 10.7 s in a run to 14.2 to 17.8 s. So we infer that the audit before each snapshot is the largest cost, at about half a core, and that the checks of pages
come next. That explains only a part of the 1.5 cores. Next, make `audit_entry` stop decoding each record and finding it again by name, and profile at a rate that both builds hold.
