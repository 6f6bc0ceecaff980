# Commits that find nothing in the cache

**The problem.** One write in 17 is a rename between partitions. It took about 60,000 instructions and two trips through the log, and the aim was a quarter of its old cost.

## What had been found

A prototype committed such a rename in its own slot if both partitions were on one shard, which took 12% off a cluster's lanes. A review made it lose a file in a restart, disorder the feed and deadlock.
A ring of pairs beside the lock queue gained 8%, most of which [a filter](lane-cost.md#locks) has since taken. Prefetching for a commit had twice shown no gain, in one noisy run each.

## One trip, thought through again and not built

Two partitions that share only the log need two trips, since each must learn what the other found. One trip therefore needs the lanes to tell each other in memory:

1. Each end takes its locks, casts its short vote, and also posts it to the other lanes.
2. If both votes are short, the commit point is a reserved position at the end of the slot that is `k` later. A lane that gets there waits for the other's post.
3. The votes are still logged, and each snapshot carries those that it has not seen in the log.
4. A partition that is behind its peer, after a load, a transfer, a move or a restore, keeps a backlog until it has the peer's vote.

With `k` at zero, all lanes meet in every slot and wait for the slowest. We estimate that this idles them for about as long as it saves, and the lanes are what sets the rate.
With a larger `k` they seldom wait, but the locks, the reservations and the logged votes all stay, so only the tail gains. Either way loads, backups and the archive would have to carry votes,
and a cluster of ten shards would gain on one rename in ten. None of that was measured.

The tail had another cause, which was found by reading. A proxy leader was meant to skip its pause for votes, and knew them by a width of zero. They have had a width since [addressed records](addressed-records.md).

## Time, and not instructions

Counts of instructions had shown a flat profile. So we sampled the replay benchmark with call stacks: 4 million files in 15 partitions on 5 lanes, with 30,000 sessions and the reads, on a busy EPYC.

| Share of the writes | Of the instructions | Of the time, before | After |
| --- | --: | --: | --: |
| A transaction's arrival and vote | 13% | 13% | 14% |
| Its logged votes, and its commit | 13% | 24% | 15% |
| Decoding and prefetching, for all writes | 13% | 16% | 18% |

A commit comes 4 ms after the vote, and by then the reads have emptied the cache. It waited in turn for its entry in the queue, its command, its votes, its window of results, each directory of its path, and its page.
Every other write has those misses overlapped with its neighbours'.

## Each change by itself

A throwaway switched one change every 23 rounds within a run, and divided the writes' time by that of the reads in the same rounds. Repeats of that ratio agree within about 2%, while the times themselves moved by a third.

| Change | The time of all writes | Verdict |
| --- | --- | --- |
| A vote prefetches its entry. If it is probably the last, it also prefetches all that the commit will touch | −6.0 and −6.4% | Kept |
| Small votes share chunks of 512 bytes, where each took two allocations | −2.0% | Kept, with chunks of 256, since an independent review found that each vote can keep a whole one. That size was not timed |
| Groups of 32 records, and not 16 | +1% | Kept, since votes now take places in a group, and the store alone gains 4% from it |
| Those three | −7.4%. The first two gave −6.6% in another run | |
| A stack of freed blocks in front of mimalloc, during a lane's writes | −1.5 and −0.6% | Not worth its `unsafe`. Keeping the blocks between rounds gained no more |
| Prefetching a partition's whole filter of locks in each round | Nothing | Taken back |
| A filter of half the size, with a mask of depths in front, and stored results in a vector with an index | Nothing, as two programs side by side | Taken back |
| Both votes of a rename within one shard in one record | Nothing, and 1,500 fewer instructions for a rename | Taken back. It halves those records, which are 2% of the log's bytes on one shard |

The last four are in `prototypes/colder-lanes.patch` and `prototypes/paired-votes.patch`.

**Wrong guesses.** The profile put 4.5% on the filter's probes, 6% on making a window and 4% on the allocator's cold blocks, and removing each gained nothing. We suppose that those waits overlap with
others, so that the next miss takes their place. We could not count misses on this machine. Only the commit had a long chain of misses that each depended on the last.

## What stands in the way

A rename between partitions takes as many instructions as before, so its aim is still missed, and so is the least that counts. Transactions are now about a third of the writes' time, where they were two fifths.
The floor is two writes in the store and two lookups, which is about a tenth. What lies between is spread over the lock queue, three parsings, the layout and the reservations, with no part above 3% of the writes.

[Prefetching in step](prefetching-in-step.md) goes on from here.
