# Streams

## The problem

The product is a log, and nobody could append to it and subscribe. Tried as a new user would, a subscription from position 0 gave
`Trimmed` on a log of two commands, because the change feed records only while somebody watches. The aim was 3 million synced appends of
64 bytes a second to one stream, with a follower, on 32 cores.

## Decisions

**A state machine, on the public interface.** Serving records from the replicas' journals would have saved memory and a copy. But a journal
is trimmed by checkpoints, holds retries and refused commands, and does not move with its partition. As a machine, streams get sessions,
shards, backups and verification for nothing. The price is that all that is kept is in memory, and is written again by each checkpoint.

**Positions are dense, and each stream has its own.** The log's own positions would have given an order across streams. But then a follower
cannot tell a gap from a loss, and "ends where I expect" is no longer a count.

**A deleted stream keeps its end.** If positions began again at 0, a follower that stored 500 would silently skip records of the new
stream. If a new stream began at its partition's highest deleted end, `if_end = 0` would fail for an unrelated name that happens to share
the partition, which is common with a million streams. So a delete frees the records and leaves a tombstone.

**A list asks every partition.** A catalogue in one partition would make each stream's first append a transaction, and would need repair
after an uneven restore. Asking all 65,536 partitions needs no state, and a read of an empty one stores nothing.

**The default refuses when full.** A ring would never stop a writer, but would lose records that nobody had agreed to lose.

**One append in flight for each writer.** The log may reorder writes that are in flight together. Sequence numbers for each producer
would allow a pipeline, at the cost of state for each producer and a storm of refusals after each failover. With one batch of 255 KiB in
flight, a writer can send 4,025 records of 64 bytes a round trip. Several writers fill the log.

**Records stay packed.** A command, a chunk, a checkpoint and an answer all hold a varint length and the bytes. An append walks its records
twice, to check them and to hash them. A read scans two chunks for its ends and copies the rest.

**Chunks in a persistent tree.** An `Arc<VecDeque<Arc<Chunk>>>` also clones in constant time, but the first append after each checkpoint
would copy 65,536 pointers for each GiB. The tree (`rpds`) copies one path. We did not time the first.

**The digest covers whole chunks.** A digest of exactly the kept records would make a trim hash all that it drops, which stops the lane
for as long as that takes. Chunk boundaries depend only on the records, so all replicas may count the trimmed part of the oldest chunk.

**Followers poll,** since a replica cannot hold a read until something changes. The wait doubles from 1 to 16 ms. Through a gateway, a read
waits there for up to 400 ms. A streaming call would have needed its own resumption in each client, and a repeated read needs none.

## Figures

A build without link-time optimization. The default layout's 14 processes, the gateway and the clients shared **four cores** and one virtual
disk, on a machine with a load average of 70 to 110 from other work. So these are floors, and **the aim has not been measured**. Records
have 64 bytes, every one was checked, and all but the shell had a follower. Three runs of each, of about 3 s:

| Interface | Records a second | Followed: p50, ms | p99, ms |
| --- | --- | --- | --- |
| `stream bench --rate 1000` | as offered | 4.7, 4.4, 4.7 | 14.6, 9.4, 11.6 |
| `stream bench --rate 500000` | as offered | 7.5, 6.2, 7.8 | 19.5, 19.2, 22.5 |
| `stream bench`, 4 writers, unpaced | 1.34, 1.65, 1.51 million | 15.7, 13.0, 13.5 | 37.5, 28.9, 27.4 |
| The same, with 8 streams of 1 writer | 1.53, 1.55, 1.65 million | 26.7, 26.5, 25.6 | 59.7, 53.8, 50.4 |
| `stream append`, 2 million lines | 713,000, 778,000, 824,000 | | |
| `stream read`, the same lines | 3.6, 3.4, 3.4 million | | |
| Go, 4 writers, 1,000 in each append | 484,000, 476,000, 576,000 | | |
| Python, 1 writer, 3,000 in each append | 430,000, 444,000, 623,000 | | |
| Go, one record at a time | 407, 476, 660 | | |
| Python, one record at a time | 394, 417, 488 | | |

With eight writers, 4.1 million records cost the cluster 7.3 CPU-seconds, or 1.8 µs each. Half of that was in the three replicas, a fifth in
the acceptors and an eighth in the proxies. So 3 million a second needs between five and six cores, and no role needs more than about one.
Putting the data on a memory file system changed nothing, so the cores were the limit, and not the disk.

The profile is flat. Of one node of each busy role, about a fifth was `memmove`, and under a tenth was this crate, half of that in the audit before each checkpoint.

With six or eight unpaced writers the follower fell behind, by up to a second. It has one read of 1 MiB in flight, and on saturated cores
that read waits as long as an append does. Reading several pages at once is the first thing to try if that also shows on idle cores.

Under faults, two streams of 256 MiB each took 400,000 records a second for 45 s, while eight nodes of all six roles were killed 5 s apart and
started again. All 18 million records were followed once, in order, at their acknowledged positions, and the replicas agreed. The longest wait
was 418 ms. A replica's folder grew to 1.3 GB, or two and a half times the state.

## Three million a second

On 32 cores of a busy host, `stream bench --rate 3000000 --seconds 3` gave these, in millions a second, with the p99 until acknowledged:

| Data on | 6 writers | 24 writers |
| --- | --- | --- |
| The one virtual disk | 2.4 (810 ms), 2.3 (893), 2.4 (801) | failed, 2.7 (41), 2.7 (44) |
| A memory file system | 2.8 (136), 3.0 (35), 2.3 (693) | 2.8 (29), 3.0 (19), failed |

So six writers were the first limit: each has 255 KiB in flight. With 24 the appends keep their schedule, and the follower is the next limit.
It reads 1 MiB for each round trip, finishes late, and in two runs fell behind by all 128 MiB that the stream kept. No thread is the limit:
on four cores the busiest took 0.18 µs a record. Reading several pages at once is still the thing to try.

## Reading ahead

A follower that is behind now reads up to six pages at once. It guesses where each begins from the last full page, and a plain read fills any gap.
A query with an end position would have needed no guess at the overlap, but it would still need one at the size, and a new operation.
Larger pages would have held up a replica's other reads.

`stream bench --seconds 2` on 32 cores with `--shards 2 --lanes 2`, before (`179eab31`) and after (`229d5bc9`), alternately. Millions a second, and the p99 in ms until followed:

| Offered | Data on | Before | After |
| --- | --- | --- | --- |
| 3 million to one stream, 16 writers | The one virtual disk | failed, failed, 2.3 (897) | 2.98 (110), 2.5 (469), 2.98 (165) |
| | A memory file system | 2.98 (43), 2.98 (31), 2.98 (34) | 2.99 (27), 2.99 (29), 2.99 (43) |
| 7.5 million to 16 streams, 8 writers each | The one virtual disk | 3.8, 4.2, 3.7 | 4.4, 3.5, 3.9 |
| | A memory file system | failed, 4.9, 4.9 | 5.3, 5.4, 5.3 |

A failure is a follower that fell behind all that its stream kept. The follower is now 2 to 23 ms behind the acknowledgement in the median, so the appends
are the limit. On the disk they wait for it, since all acceptors, journals and checkpoints share it. **Both aims are missed:** the p99 of 20 ms, and 7.5 million.

Followers still poll. A replica answers every read in the round in which it runs, so holding one would need a new queue in each lane, with its own bound,
timeout and handling of moves. That would save an idle follower up to 16 ms, and a busy one nothing. It was not built.

## On quiet cores

The same commands on a quiet host, with `dea8d653` on the disk and `1d427fa9` in memory, which have the same code for streams:

| Offered | On the disk | In memory |
| --- | --- | --- |
| 3 million to one stream | 2.98 (154), 2.98 (152), 2.98 (132) | 2.90 (234), 2.99 (41), 2.99 (43) |
| 7.5 million to 16 streams | 3.9, 3.9, 4.0 | 3.8, 5.1, 4.8 |

The disk took 1.5 to 1.6 GB a second of synced writes from `dd`. Three million records are 0.2 GB a second for each copy, and all the votes, journals and
checkpoints share that disk. It explains most of the p99, but both aims are missed in memory too. Aeron was not run beside it.
