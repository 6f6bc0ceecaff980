# The plumbing

The servers took 5 to 7 µs of CPU for an operation of the mix, and the lanes under half of that. The aim was
0.6 of release 0.1.0's, and **it is missed: the CPU an operation is about what it was.** The layout is 2 shards of 2 replicas of 4 lanes, with 3 batchers and 3 unbatchers.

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

## On the quiet machine

These are single runs of 5 s on 32 AMD EPYC cores with nothing else running, each just after 20 million files had been
imported, with CPU time taken over 2 s. The newer build had all of the above, the [short write path](short-write-path.md),
everything else since the release, and the pool of threads that is described below. At 2 million a second:

| | All servers, ns | Lanes | Replicas' loops | Write p50 and p99, ms |
| --- | --- | --- | --- | --- |
| Release 0.1.0 | 7,572; 8,031 | 3,574; 3,530 | 593; 732 | 6.5, 14.8; 5.1, 8.2 |
| Newer, waking a thread for each lane | 8,015; 8,322 | 3,279; 3,348 | 939; 980 | 4.5, 7.3; 4.6, 7.6 |
| With the pool | 7,865; 8,162 | 3,104; 3,252 | 875; 899 | 4.7, 8.0; 4.8, 7.9 |
| The pool, without the short path | 7,905 | 3,236 | 791 | 4.8, 8.2 |
| The pool, and rounds of up to 32 KiB on the event loop | 8,219 | 3,248 | 970 | 5.2, 9.5 |
| The pool, and pauses of up to 1 ms | 7,381 | 2,984 | 809 | 4.6, 7.1 |
| The same, without the short path | 7,563 | 3,342 | 668 | 5.8, 9.2 |
| The pool, and pauses of up to 2 ms | 7,000 | 3,083 | 688 | 5.9, 8.8 |

On the mix, what the lanes saved is about what the replicas' loops gained, from the index and from the short path's votes.
About 590 ns of each figure is the checkpoint that follows the import. Offered 3.9 million a second, the release answered 3.53
million and the newer build 3.67, both at 4.95 µs an answer. `deep-paths` at 500,000 a second took 31.2 µs and 30.6, of which the
lanes had 11.4 and 8.9. Its batchers were 78% busy in both, over half of that in the kernel.

**A pool of threads for the lanes** was built, as `71fa7c5`, and removed. Any thread could run any lane, and another was woken only for each
48 KiB of work or after 300 µs. A standby thread rescued work that was stuck behind a slow lane. The lanes' threads slept 15,000 times
a second in place of 24,000, which saved 2% of the CPU and cost 0.2 ms. Under churn on the busy machine, 4 million files took 117 bytes
each against 113, in one pair of runs. That did not pay for 400 lines of scheduling.

It rested on a wrong guess. From 2 to 3.7 million a second the servers go only from 16 cores to 18, so we took most of the cost
for wakeups. But the lanes spend only 6 to 9% of their time in the kernel. They are slower at the lower rate in their own code, probably because
small groups overlap fewer cache misses.

**Longer pauses on a busy node** were tried as 2 or 4 ms times the busy share of the node's thread, up to a half. They are the only change
that saved much: 4 to 13%, and nothing at the peak, where pauses are long already. They were not kept. They save CPU only while there is some to
spare, the aim for p99 is missed too, and a flooding tenant would lengthen the pauses that a quiet one meets.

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

## What to try next

1. Larger groups for a lane at moderate load, without a wait: give it all its queued rounds at once, or use fewer lanes.
2. A client that slows down when it is refused. That is the rest of the cure for overload.
3. Fewer packets to clients. Unbatchers take a tenth of the CPU at the peak, four fifths of it in the kernel, since a packet's answers
   come back in pieces by shard and by kind.
4. Fewer small messages. The short path's votes, the leader's notice of a chosen slot and the batcher's could ride on other traffic.
   Acceptors and the leader take 0.15 to 0.2 µs more with the short path than without.
5. Checkpoints of changed directories and not whole partitions, and direct I/O for the journal and the vote log. After an import, checkpoints
   were 7% of the CPU and 40% of the bytes on disk.
