# A cheaper replica

On the mix the replicas took 3.0 µs of CPU an operation, which was nearly half of the machine. `perf`
put 84% of that in the lanes, 11% in the node's thread and 5% in the journal's.

A whole cluster was too noisy to steer by. So we recorded the load generator's traffic for one shard of
20 million files, replayed it into one lane of two, and checked that every build gave the same answers
and digest. Each figure is the sum, over a hundred stretches, of the best of four to six runs on a busy
Xeon. Even so, two figures were a quarter or more above their repeats, and are left out. The replayer was a throwaway.

| Nanoseconds | Before | After |
| --- | --- | --- |
| A write of the mix | 1,760 to 1,840 | 1,440 to 1,540 |
| A read of the mix | 790 to 820 | 430 to 460 |
| A `stat`, with the other reads left out | 740 | 390 |
| A `list`, likewise | 2,180 | 1,400 |
| The lanes' share of one operation: 0.46 writes and 0.77 reads | 1,420 to 1,480 | 990 to 1,060 |

No function was large. Prefetching was 16%, finding the directory 7%, copying 6%, the allocator 4%,
kept results 4%, and the digest of the log 2%.

**A real cluster gained less, and the aim of 2 µs is missed.** These are alternating runs of 2 to 4 s on
18 cores of the same busy machine. The later build also had other changes, and made more and smaller slots.

| | Before | After |
| --- | --- | --- |
| The mix at 1.7 million a second, 10 million files, 2 shards of 2 replicas of 2 lanes: µs in the replicas | 3.04, 3.25, 3.23 | 2.93, 2.89, 2.94 |
| The same, samples in one replica's lanes outside the kernel | 12,005 | 9,282 |
| `one-volume`, 5 million files, 5 replicas of 1 lane, at 300,000 writes a second: worse p99 | 94 and 91 ms | 14 and 17 ms |
| The same, offered 390,000: writes a second | 276,000 and 281,000 | 335,000 and 361,000 |

On the quiet machine, `b8d2c3c` alternated with `373b6a8`, which also has other work, in runs of 3 s of
`scripts/figures.sh hold`. The mix had 20 million files and 4 shards, and `one-volume` 10 million.

| | Before | After |
| --- | --- | --- |
| The mix at 3.0 million: cores in the replicas | 10.9, 11.1, 10.9 | 10.2, 10.2, 10.0 |
| The same: worse p99, ms | 22, 18, 30 | 10, 14, 14 |
| The mix offered 3.9 million: µs in the replicas for each answer | 3.6 | 3.0 to 3.1 |
| The same: refused | 5.4, 2.3, 8.6% | 0.4, 1.4, 0.4% |
| `one-volume` at 300,000 writes a second: worse p99, ms | refusals, 197, refusals | 9, 21, 11 |

On the busy machine nearly every function is almost twice as slow in the cluster
as in the replay, even those that only
compute. We take that for cores that share a processor's threads, and did not prove it. The node's and
the journal's threads, and the kernel's part in waking the lanes, are now a third of a replica.

**One volume still misses 500,000 writes a second.** Most of a write is spent waiting for memory or
changing it, which another thread cannot do for the owner. By the profile, parsing is about a sixth.
So we did not build a pipeline. It would take a volume whose directories can be changed side by side.

## What was kept

- **A `stat` is answered by the walk that fetches for it.** It used to be parsed, hashed and looked up
  once to prefetch and again to answer. A path that leads to an entry consists of names that were
  checked when they were stored, so it needs no check but its length. Anything else takes the old way.
- **A list copies stretches of a page,** since a plain file's cell is already its encoding.
- **Hints survive the growth of their table,** up to 4 MiB. Each growth used to drop them, so a freshly
  loaded namespace walked many paths from the top.
- **A lookup reads one cache line of a directory,** tags and slashes are searched 64 bytes at a time,
  and a branch is searched by the first 8 bytes of its separators.
- **A page that changes size takes an allocation that another has just left.**
- **The table of directories has chunks of 127.** Chunks of 32 were 64 bytes over a size class.
- **Held commands and waiting reads are prefetched when they run,** not when they arrive. With the
  changes above, `rename-heavy` offered 750,000 gave 641,000 against 539,000, in one pair of runs on
  2 shards. Its lanes were then under 70% busy, so the holds are what stops it. A partition cannot state
  its next half until its last command has concluded, and we saw no cheap way round that.

These were measured in groups, so one of them alone may be worth nothing.

## What gained nothing

- Prefetching into the second cache level, groups of 16 writes, and one code generation unit.
- Storing a client's only kept result inline. The miss moved to the hash table.
- Resting 0.5 or 1 ms between large rounds, to save wakeups and packets. The replicas took 3.16 and
  2.99 µs without, 3.17 with the shorter rest, and 2.82 and 3.22 with the longer.
  Two more runs of each gave 2.92 and 3.00, 3.01 and 2.89, and 3.00 and 2.85.
- Skipping the check of UTF-8 for ASCII, decoding a query's head by hand, and fetching less for leases.
- Leaves of 32 entries, and prefetching only two ancestors for a write.
- Passing the checked directory from the prefetch to the write. Leaving the check out altogether, which
  bounds that gain, saved 4%.

We did not try trusting a long keyed hash of a path in place of the climb that checks a hint. It would
make the agreement of replicas a matter of probability.

## Replies that wait for another lane

A round's replies left together, so a read waited for the slowest lane. Sending each lane's at once
would multiply the packets by the number of lanes. Now a lane that has been done for a millisecond sends
what the round has so far. Lanes that finish about together still share packets. We did not count the
packets, and the gain is shown by a test and not by a measurement. A lane can still be only three
rounds ahead of the slowest, and within a lane a round's reads follow its writes.

The first version hung at shutdown, which the executor's tests found: a lane kept the rounds that it was
ahead in, and they kept its own queue open.

## Fifty megabytes

A replica of 4 million files was resident in 410 MB and one of 10 million in 770, so much of it was not
files. Turning huge pages off freed most of that, which pointed at memory that was reserved but unused.
mimalloc keeps a block of 4 MiB for each size of buffer over 84 KiB on each thread, and a huge page makes
it resident. It is now built without those blocks, in `.cargo/config.toml`.

| Resident bytes a file, of 10 million | Loaded | After 7 s at 300,000 a second |
| --- | --- | --- |
| Before | 76.8 | 83.2 |
| Without huge pages | 73.3 | 76.4 |
| Without the large blocks (kept) | 72.6 | 76.6 |

On 2 shards at 1.7 million a second, replicas of that size had 78.0 after one run of 6 s and 79.7 after a
second, where they had had 84.7 and 86.2. That is little slack, and smaller replicas are still over 80.

A build with `CFLAGS` of its own, or from outside the repository, does not get that setting.
