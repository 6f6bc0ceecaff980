# Spread or whole

**The problem.** No shipped workload should carry less than 90% of what it carries with the planner paused. That had only been measured on a few cores of a busy machine,
where [`publish` carried 53%](cheaper-transactions.md#publish-is-still-worse-off-once-it-is-spread).

## `565f0fbd` on 32 quiet cores

`TRIAL=2 SETTLE=14 scripts/spread-or-whole.sh` ran on 32 AMD EPYC cores, with 4 million files in one volume, on 2 shards of 2 replicas with 4 lanes each. Each figure is one search, to within 10%.
No answer was wrong, and the replicas agreed.

| Thousands a second | Whole | Spread | Ratio | Partitions | µs an operation, whole and spread |
| --- | --- | --- | --- | --- | --- |
| `full-quotas` | 563 | 1,400 | 2.49 | 23 | 25, 17 |
| `one-volume` | 731 | 1,668 | 2.28 | 20 | 16, 14 |
| `giant-directory` | 700 | 1,452 | 2.07 | 21 | 16, 16 |
| `publish` | 375, 375 | 713, 648 | 1.90, 1.73 | 17 | 31, 33 |
| `mkdir-and-rename` | 350 | 554 | 1.58 | 18 | 32, 41 |
| `large-renames` | 924 | 924 | 1.00 | 25 | 14, 21 |
| `deep-paths` | 250 | 234 | 0.94 | Not cut | 45, 50 |
| `rename-heavy` | 325, 300 | 264, 281 | **0.81**, 0.94 | 18, 17 | 35, 80 |
| `long-pages` | 1,080 | 759 | **0.70** | 30 | 14, 30 |
| `quota-churn` | 1,008 | Out of time | | | |

We had expected `publish` to fail, and had not suspected `long-pages`.

**None of the changes below has been timed on a quiet machine.** Their figures are from four cores of a busy one, with a build that has no link-time optimization.

## The price of a crossing rename

In the planner's samples, about 2% of the load of `one-volume` would cross a cut, 10% of `publish` and 41% of `rename-heavy`. At 3.5 local renames on each side, `rename-heavy` was forecast to carry twice as much on eight lanes.
The replicas' CPU above gives about 6.3 on each side. Its lanes also missed the latency limit when 75% busy, where a whole volume's lane reaches 95%. The price is now 8, so that workload should stay whole on eight lanes.

The forecast also took every lane to have a core. A replica now reports its share of its machine's cores.

| Option for a machine with few cores | Outcome |
| --- | --- |
| Rely on the trial | Rejected: it sees only whether the present demand is carried, and not at what latency |
| Measure the idle cores | Rejected on paper: a cut is made well below the peak, and the other roles' CPU grows until then |
| Use the share of cores from which the default number of lanes comes | Chosen. It does not know of other programs, which is a [known issue](../README.md#known-issues) |

## Listed directories stay whole

Once spread, `long-pages` took twice the CPU, much of it in the client. A page that spans a cut is built once in vain, and then goes through the log. The planner now takes a directory as one point if lists are over half of its load,
unless they start at 16 or more names. In 9 s at 150,000 a second, 7,898 pages spanned ranges before, and none after. The replicas took 0.99 cores before and 0.73 after, and so did the generator.
The p99 over the move was worse in that one pair of runs: 343 ms before, and 911 after.

## Hot directories go first

Between machines, 200 million files on 12 shards had four lanes at 100% beside others at 10 to 25%. The planner cut the busy partitions evenly, and moved 1.27 GB in 5,600 transfers.
It then stopped while lanes were still 80 to 86% busy. Their partitions' estimated loads were 0.19 to 0.25, and it cut only above 0.25.

- A directory that has a whole piece's load is now cut out alone, in a job of its own, if that relieves its partition by a fifth. An even cut follows if it is still needed.
- A part of a spread volume is now cut from 0.15.
- A rename from another partition counted for its source path, where no cut of this partition could act. It now counts for its target.

We first took half a piece's load as hot. That picked 24 of 64 equally busy directories.

On real processes, `long-pages` had its hottest directory cut out, and an even cut 3 s later. With the mix at a Zipf exponent of 1.3 the first job was still an even cut, of 40 MB against 46. Probably the crossing renames took back too much of the relief.
The window of twelve transfers is unchanged. One that grows with the time of a trip through the log is the next thing to try.

## `deep-paths` is never cut

Every forecast left all of its load in one piece. A sample keeps only 512 bytes of a request, which is the likely cause.

## Joining a page as bytes

Both ends allocate and encode every entry of a page that spans ranges. `0d6d3e54`, on the branch `tree-pages`, copies the entries instead. It came too late to be measured with the release.
We listed 900 names in three ranges 2,000 times a second, in three alternating runs.

| | Median, ms | The replicas' cores | The client's cores |
| --- | --- | --- | --- |
| Before | 29, 28, 27 | 0.64, 0.67, 0.65 | 0.75, 0.77, 0.75 |
| After | 8, 6, 12 | 0.38, 0.39, 0.31 | 0.50, 0.46, 0.45 |
| The directory whole, before and after | 1, 2 | 0.19, 0.20 | 0.33, 0.34 |

The other roles took more CPU afterwards, so the total fell in only one run of the three.
