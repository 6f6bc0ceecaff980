# The plumbing

The servers took 5 to 7 µs of CPU for an operation of the mix, and the lanes under half of that. The aim was
0.6 of release 0.1.0's. The layout is 2 shards of 2 replicas of 4 lanes, with 3 batchers and 3 unbatchers.

The *busy* machine had a load average of 90 to 160 from other work. There every role is late, so pauses and
batches are at their longest, and it shows the cost of an operation but hides the cost of a message. Its figures
are from runs of 3 to 5 s on 1 to 10 million files, with CPU time read from `/proc` for each thread.

## Where the time goes when batches are large

At 1.5 million a second on the busy machine, `perf` gave the lanes 49%, batchers 12%, unbatchers 11%, the
replicas' event loops 10%, acceptors 8%, proxy leaders 5% and journals 4%. The kernel had 30%, and `memmove` 10%.
No instruction had over 1.4%, and nearly all of the hottest were cache misses.

## Records are indexed once

Every lane passed over every command three times: for the log digest, to look for bulk commands, and to find its own.
It passed over every read once, and again to cut the reads into pieces for helpers. It also called for help
when the *round* had 32 KiB of reads, though only a quarter of them were its own.

| Option | |
| --- | --- |
| The batcher sorts records by lane | Replicas differ in their lanes, and move partitions between them twice a second |
| The event loop deals records to lanes | It would have to know the outcome of a balancing that is still queued |
| **The event loop lists each record's partition and place (kept)** | A lane filters that list without a branch, and fetches only its own records |

The index also has each slot's hash and its bulk commands. Nanoseconds an operation at 1 million a second:

| | Lanes | The replicas' event loops | All servers |
| --- | --- | --- | --- |
| Before | 1,845 | 307 | 3,719 |
| Indexed | 1,621 | 387 | 3,602 |
| `deep-paths` at 200,000 a second, before | 5,471 and 5,527 | 1,569 and 1,555 | 15,044 and 14,784 |
| Indexed, and with the next paragraph's changes | 4,604 and 4,849 | 1,868 and 1,889 | 14,419 and 14,540 |

That is 3%, where the profile had promised 12. We had guessed that the event loop would find the bytes in its
cache. But reads wait for their watermark, and by then they have left it.

A lane also missed the cache to find a partition, whose key lay at the end of 656 bytes, and searched the
placement's tree for every record. Partitions are now boxed, and the lane keeps a bitmap of those that its shard
holds. Stored results are prefetched in a loop of their own. The gain of these alone is within the noise.

## Overload

With the servers held to 4 cores and the load elsewhere, the cluster answered 799,000 of 800,000 a second, 668,000
of 1.8 million and 517,000 of 3 million. Refusing took the batchers' time, and so the replicas' cores. Each refusal was
allocated, queued and routed to its connection alone. Those of one frame now go together. Offered 3 million, the
cluster answered 605,000 and 667,000, against 539,000 and 520,000 in alternating runs.

So **overload still costs throughput** where batchers share cores with replicas. What is left of a refusal is
reading and checking the request, which only a client that sends less can save.

## Ruled out

**Compression.** A write is 205 bytes in a vote log or a journal, and with three acceptors and two replicas the device
took 1,060 bytes for each, before checkpoints. We compressed 12 MB of a real journal in blocks, with the tools' own benchmarks:

| Size left, and speed | A batch of 16 KiB | A journal's block of 256 KiB |
| --- | --- | --- |
| The mix, LZ4 | 86%, 970 MB/s | 78%, 980 MB/s |
| The mix, Zstandard 1 | 63%, 68 MB/s | 50%, 95 MB/s |
| `deep-paths`, LZ4 | 71%, 900 MB/s | 61%, 940 MB/s |
| `deep-paths`, Zstandard 1 | 47%, 165 MB/s | 33%, 320 MB/s |

Shared prefixes can save no more than LZ4 does, since a batch seldom has two writes in one directory. Zstandard gains
mostly because the generator's names use 32 characters, and it would cost a batcher 3 µs a write, which is several times
all its other work. The same holds for the names in a listed page. **The bytes on disk are therefore not halved.** Real names
compress far better, so LZ4 may yet pay between machines.

A wrong guess: `/proc/PID/io` showed acceptors writing up to 14 times what they were given. The kernel counts a whole
large page of its cache when any of it changes. The device's own counter showed no such thing.

**Fewer copies.** A batcher copies a request three times. Giving its full buffers away saved one of those, and
no time: 2,436 and 2,323 ns an operation on `deep-paths`, against 2,366 and 2,295. The first touch of cold memory is what
costs, and whichever copy or checksum comes first pays for it. So we did not build vectored writes.

**Replies that skip the event loop.** The loop must hear of each round's end anyway, to start the next and to check that
the replica may still answer. So this would save no wakeup, and would need sockets that threads share. It was not built.
