# Cheaper transactions

**The problem.** With one spread volume, renames between partitions were 1.8% of the operations and [about 40% of the lanes' time](fewer-packets.md).
The profile was flat, and [four small savings had shown no gain](one-tree-for-any-workload.md#a-rename-between-partitions-was-still-dear).

That last result was mostly noise: times on a shared machine vary by more than any one saving. So we counted instructions, with `callgrind` and the example `renames` of `gridlog-execution`.
It runs three lanes and 12 partitions, with paths of about 100 bytes. The build had no link-time optimization.

## The floor

A rename within a partition takes 17,000 instructions. Between two, each owner must parse the command, find its path when it votes and again when it commits, and change its store.
From the profile's figures for those steps we estimate 25,000 to 30,000, with locks, votes and reservations that cost nothing. The aim of 10 µs, where a local rename takes 3.4, allows about 45,000.

## What was done

| Thousands of instructions for one rename, in both owners | Before | After | Change |
| --- | --: | --: | --- |
| Commit | 32.8 | 15.7 | Each owner resolves only its own path, once |
| Vote | 19.1 | 11.2 | The layout alone shows that the other path is elsewhere |
| Tally, and pricing the votes | 13.6 | under 1.5 | Short votes |
| Updating, adding and removing the queue's entries, which includes that pricing | 28.6 | 15.4 | Checksums add words, where they encoded varints first. Granted locks lie in sorted runs |
| Looking for conflicts | 3.3 | 1.9 | The same runs |
| Decoding records | 11.0 | 1.5 | The index decodes each once for all lanes. It and each lane had done so twice |
| The ledger of footprints | 8.9 | 3.7 | The cheaper checksums |
| **All** | **142** | **75** | |

With one rename in ten crossing, the mean went from 29,800 to 22,600. A plain write beside a transaction now makes its lock keys without validating its paths, and validates them only if those meet a lock.
In time, on a busy machine, a crossing rename went from about 10 local ones to about 6: 42.8 µs against 4.3, and then 24.7 against 3.9. **So the aim is missed.**

**Short votes** are the only change to the log, and apply from format 4. An owner whose end raises no question says so in a fixed layout. The general code can expand such a vote,
so a mixed pair of votes needs no new rule, and a test compares the two ways for every pair of a set of paths. As two more variants of the facts, short votes were decoded eight times and cost 3,000 more.

| Option for the state machine | Why not |
| --- | --- |
| One call for the tally and the commit | It saves only the tally, which short votes nearly remove, and changes the trait |
| Keep the parsed command and the places from vote to commit | Places go stale with every compaction, so they would need the check that resolving a path already is |
| One record for all of a lane's votes | Decoding all of a rename's records is now 2% of its cost |

## Votes leave sooner

We had guessed that the second trip sat through the log's pauses. It did not, since a proxy already skips those for votes. But a lane handed its votes over only with the round's outcome,
after its reads and after the slowest other lane. It now submits them as soon as it has applied the slots.

## On 32 cores

`6a45a7ad` and `7ca14419` alternated three times on 32 AMD EPYC cores, with the production settings, 4 million files and trials of 2 or 3 s. They show all these changes together. No answer was wrong.

| | Before | After |
| --- | --- | --- |
| The replicas' cores at a million a second | 11.9, 11.5, 11.8 | 10.8, 11.1, 11.0 |
| The proxies' cores, which now get more batches of votes | 1.13, 1.07, 1.12 | 1.21, 1.20, 1.23 |
| The p99 of writes at that rate, ms | 15.3, 23.5, 15.9 | 15.0, 14.5, 13.7 |
| The highest rate within 20 ms, in millions a second | 1.13, 0.98, 1.20 | 1.20, 1.32, 1.20 |

The replicas take 7% less CPU. A higher rate is likely but not shown, since the ranges touch. The host disturbed the old build's second run most.

`scripts/spread-or-whole.sh` has not run on a quiet machine since. One run on four cores, at a load average of about 100, settles nothing. `rename-heavy` was not cut, and held 107,000 a second against 132,000 with the planner paused.
`publish` held 207,000 whole. Cut into 11 partitions it held no rate, with a p99 of 42 ms even at 21,000. We did not find out whether that was the machine or the cuts.

## What still costs

Each row leaves one part out of the benchmark altogether, which bounds what any design for it could gain. The figures are medians of seven alternating runs with cold caches, from 20.9 µs.

| Without | µs | A design that would get some of that, not built |
| --- | --: | --- |
| Locks | 16.7 | Each owner locks only its own path. A command would have to say which that is, since locks depend on nothing else |
| The target's reservation | 18.6 | Reserve only in directories that have a limit. A first `quota_set` would then have to wait for all renames below it |
| Entering the ledger once the allowance is spent | 19.1 | Charge a partition's upkeep once in each period, which would triple the allowance. It matters only above about 30,000 participants a second on a shard |

All three together would leave about 12.5 µs, so no tuning of these parts reaches the aim. Releasing a lock by scanning for its owner, and not by searching for its key, gained 4% and was kept.
Prefetching a transaction's paths again at its vote gained nothing, even with cold caches.

## `publish` is still worse off once it is spread

One run of `scripts/spread-or-whole.sh` at `565f0fbd` used 8 cores of a busy machine, with 2 million files on one shard of two lanes. `publish` held 360,000 a second whole, and **190,000** after the planner had cut it into 6 partitions.
The planner did not undo the cut in that time. `rename-heavy` was not cut, and held 169,000 both times.
On 32 quiet cores it [carries 1.7 to 1.9 times as much spread](spread-or-whole.md).
