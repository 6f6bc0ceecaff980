# The read budget

The budget that followed the length of a round, and the lowering of a tenant's rate at the batchers, were replaced by [One design for flow control](one-flow-control.md).

[The user's page](../docs/internals/flow-control.md#reads) has the present rules.

## The problem

An independent review gave a tenant a certificate for one volume and raw frames. Three frames of feed questions stalled
its shard: when I repeated that, another volume's `stat` gave up after 10 s. Listings of 817 bytes took a replica with a
memory limit of 64 MiB from 33 to 296 MiB.

The old limit counted only answers of 1 KiB or more, by partition. It was written for the one attack that had been seen, a
flood of long pages, and its tests used only that attack. Nothing counted work, and a query did not say whose it was.

## The options

| Option | Why not |
| --- | --- |
| Charge at the batcher alone | It cannot know what a query will cost. The same thirty bytes list three entries or a thousand |
| Charge by partition | One volume is to be spread over many partitions, and a certificate may cover many volumes |
| Refuse whatever is over a round's budget | An honest burst would be refused while the lanes are about to be idle |
| A queue for each tenant in the role | The role's one thread would have to split every batch. Lanes decode each query anyway, in parallel |
| Time each read | A clock read for each query, and a descheduled thread would charge the wrong tenant |
| **Count in the lanes, and defer there** | Chosen |

Deferred reads are not reported to batchers as backlog, since that would have them refuse the quiet tenant too.

A lane makes answers faster than a link carries them, so a budget for each round does not protect the link. The length of
the replica's send queue would have been a free signal, but it misses the kernel's buffers and a busy unbatcher. Receipts
cover all three, for one small message each way in a quarter of a window.

The feed still drops its oldest changes first, for [the same reason as before](change-feed.md). Reserving half of its
memory in equal shares protects quiet volumes and leaves the busiest at least the other half.

## Figures

The machine had a load average of 25 to 110 on 32 cores, so times say little.

- With the budget alone, before anything was charged at the edge, the slowest `stat` beside the feed questions took 47 ms,
  and the listings took the replica to 69 MiB.
- A lane's read took 3,621 instructions before and 3,961 after, by cachegrind, with 14 `stat`s to each page of 100 entries
  and a different unbatcher for each query. That is about 15 ns in 200. In whole clusters a replica took 1.4 to 5.8 µs an
  operation, with or without the budget, by how the load fell into batches.
- Replicas refused no read of `read-heavy` at 900,000 operations a second, with or without a second tenant.
- One write can still be slow: 46 µs at a depth of 2,040, and 11 to 16 ms for an import of 23,975 short names.

## Wrong guesses

- **A fixed budget for each round.** With a second tenant that sent one request a second, replicas refused 642,000 and 788,000
  honest reads in two runs of 7 s. On a busy machine a round takes milliseconds whatever it holds. The budget now grows with
  that time, and short answers count for less in a window.
- **A window that grows with the round trip.** A flood lengthens the round trip itself. The quiet tenant's p99 beside long
  listings was 35 and 62 ms with it, and 7 and 16 ms without.
- **Counting slashes in a plain loop over vectors** took more instructions than `memchr`. The existing search by windows takes fewer.
- **Pacing each channel to 64 MB/s** cut a flood's long answers to a quarter. The quiet tenant's p99 stayed at 14 to 36 ms,
  so it was dropped.

## What is left

The aim is that a quiet tenant's p99 grows at most threefold. The budget alone did not meet it: on a quiet machine, floods of
listings made it 12 to 21 times longer. Now that [batchers slow a flood whose reads are deferred](heavy-or-flooding.md), it is 3 to 6 times.

The key-value store hashes keys with a fixed seed, so a client could make them collide. It serves only clients that may use
all of it.
