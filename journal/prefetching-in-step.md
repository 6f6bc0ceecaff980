# Prefetching in step, and where the lanes' aims stand

**The problem.** A write was to cost a third of what it did at `db916e27`. Studies had halved a write in a store that had no other rules, and a review had broken four of their five changes to the lane.
[The store](a-write-at-a-third.md), [the lane](lane-cost.md), [its waits for memory](waiting-for-memory.md) and [its commits](cold-commits.md) were then each made cheaper, and all four ended with a flat profile.
Their ratios came from different runs, and no run had compared the workloads `store` and `lease-heavy` on whole lanes. This time no result, hash or message was allowed to change.

## The method

A throwaway wrote the slots and queries of the replay benchmark to a file, and another played them to the lanes. Both were also built on `db916e27`, with the same requests.
Several players took turns of ten rounds on one core, and each hashed every reply, vote and state hash. That hash was the same before and after these changes, on all five workloads.

The machine was an AMD EPYC under a load of about 200, and the same write took from 3.7 to 9.4 µs in different minutes. Two copies of one program agreed within 2%. So only ratios mean anything, and a gain of 2% is barely seen.

We also sampled a real cluster of three replicas on two cores, at 50,000 operations a second with 30,000 sessions. Its volume was not spread. A third of its lanes' samples were the kernel switching threads,
and no function of ours had 3%. That says little about a full machine, so the changes follow the replay's profile.

## What was wrong

A write reads its whole leaf, which is asked for two writes ahead. The queue of leaves moved on by one whenever a write looked up a place. But a vote queues a leaf and looks up no place, and a commit's leaf was queued
after all others, though it is read first. So after two votes in a group, the later writes waited for their leaves. Now a lookup finds its own leaf in the queue, and a commit takes the place of its vote.

Nothing at all was prefetched for a `txn`, an exchange, a recursive delete or a write that follows a lease.

## Each change

The figures are ratios of the writes' time, from one run each.

| Change | The mix | `store` | Verdict |
| --- | --- | --- | --- |
| Leaves are prefetched in step, by itself | 0.945, while the untouched `stat` gave 0.98 | 0.965 | Kept |
| The first four steps of a compound write are prefetched, by itself | It has next to none | 0.98 | Kept |
| Together: a compound write numbers each path once, a vote's report is not decoded to find its cost, a transaction borrows its parsed command, a split directory is found with one search, vectors count slashes and skip a record's numbers, and a part of a page is allocated once | 0.98 | 0.94 and 0.99, in two runs | Kept |
| Together: one climb for a reservation, a compound write climbs from hints, and two smaller things | 0.99 | 0.98 | Kept |
| The index of leases appends to its last chunk, and prefetches a chunk before a search. A lane does not wait for a partition just to prefetch for it | Not measured apart | | Kept. All the changes gave 0.98 to 1.0 on `lease-heavy`, so these are doubtful |
| Three leaves ahead and not two | 1.04, and `stat` 1.03 | 1.01 | No gain |
| Prefetching the filter of locks, again | 1.03, and `stat` 1.03 | 1.01 | No gain |
| Stored results in a vector, again, now with its end prefetched | 1.02. Without crossing renames 1.03, and `lease-heavy` 0.96 | | Taken back. Its index would also be more memory that has no checksum |
| **All that were kept,** in three runs | **0.93 to 0.97** | **0.92 to 0.95** | `giant-directory` 0.93 to 0.95, and `deep-paths` 0.95 to 0.99 |

The two groups took only 1.7% off the instructions of a write of the mix, which had 13,900.

**Wrong guesses.** We again took the filter's probes, at 6% of the writes' samples, and the making of a window, at 3 to 12%, for gains, and again removing them gained nothing. We suppose that any miss waits behind
the 40 lines of a leaf, so the samples fall on whichever load comes next. We could not count misses here.

An independent review read the changes and found no fault. It did not run them. The simulator's tree world passed 2,000 new seeds, from 7,400,000.

## The four aims

These are three runs against `db916e27`, with a volume of 4 million files in 12 partitions on 3 lanes, and 30,000 sessions. Each measures one second of log time after two. They are of the plain release build, in the replay and not in a cluster.

| | `db916e27`, µs | Now, µs | Ratio | Before these changes | The least that counts | Aim | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| An operation of the mix, with three replicas | 4.9 to 6.6 | 2.9 to 4.0 | **0.59, 0.61, 0.61** | 0.63 to 0.64 | 0.65 | 0.35 | It counts. The aim is missed |
| A plain write | 4.1 to 4.5 | 2.6 to 2.7 | **0.62, 0.60, 0.64** | 0.61 to 0.64 | 0.6 | 0.35 | Both are missed, the first narrowly |
| A rename between partitions | 47 to 50 | 25 to 28 | **0.55, 0.61, 0.52** | 0.60 to 0.66 | 0.6 | 0.25 | It counts in two runs of three. The aim is missed |
| A `stat` | 0.59 to 0.82 | 0.40 to 0.58 | **0.68, 0.71, 0.71** | 0.70 to 0.75 | 0.8 | 0.5 | It counts. The aim is missed |

A plain write is from a run without lists and without crossing renames. A crossing rename is what those add to the writes' time, so it includes what other writes spend on its locks, and it is the noisiest figure.
Two earlier runs with a warm-up of half a second gave 0.65 and 0.67 for a plain write, and 0.58 and 0.60 for a rename. The `stat` is dearer than the 0.59 that [multiplying ratios](waiting-for-memory.md#what-stands-in-the-way) gave for the store alone.

No workload is dearer than at `db916e27`. These have a million files and a quarter of the rate, in three runs:

| | Writes | `stat` | Lists and other reads |
| --- | --- | --- | --- |
| `store`, which has the general forms | 0.72 to 0.74 | With the lists | 0.71 to 0.75 |
| `lease-heavy` | 0.63 to 0.64 | 0.73 to 0.78 | None |
| `deep-paths` | 0.72 | 0.53 to 0.55 | 0.71 to 0.72 |
| `giant-directory` | 0.63 to 0.64 | 0.77 to 0.79 | 0.74 to 0.77 |

## Why the aims are missed, and what is left

- **A plain write** has no function with over about 7% of its time. Prefetching and its waits are about a sixth, sessions and stored results about as much, and the rest is spread over the store. The aim would need 43% less.
  The store's limit was [estimated](waiting-for-memory.md#the-limit) at a third of what it takes, so there is room. But spliced records, one climb and branches in one allocation are each a few percent, and were not built.
  The one large idea is a page that a write need not read whole, with a checksum for each part. Slotted leaves took 119 bytes a file against 84 in the study, and nobody has found a layout that takes no more.
- **A crossing rename** is still about ten plain writes, and the aim is under five. Two writes in the store and two lookups are a sixth of its instructions. The rest is the lock queue, the votes and the reservations,
  which [one trip through the log](cold-commits.md#one-trip-thought-through-again-and-not-built) would keep. A state machine that kept what it learnt from the locks until the commit would save up to a fifth, by our estimate.
- **A `stat`** is 2,800 instructions in the lane, of which about 1,000 are the steps of prefetching and of confirming its path. A cache of confirmed paths would remove much of that. It needs to know of every rename of a directory,
  and would skip the checks that catch a flipped bit in a link.
- **The mix** is seven eighths writes, so it follows the first two.
- **A compound write over several partitions** is judged by each participant at the tally and again at the commit. That is why `store` gained least. Keeping the plan between the two would save about a tenth of its writes' instructions.

None of these, nor all together by our estimates, reaches 0.35. The build for x86-64-v3 with a profile [took 0.81 of the instructions](lane-cost.md#flags-of-the-build), and comes on top.
