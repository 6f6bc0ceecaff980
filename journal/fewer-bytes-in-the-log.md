# Fewer bytes in the log

**The problem.** At full size a write logged [280 bytes](where-the-time-goes.md#what-stands-in-the-way), where sizing assumed 160. Each byte goes to three acceptors and three replicas, and is
written to six disks. That filled the links of the log's machines, and on one machine the shared disk.

## What had been found

[The plumbing](plumbing.md#ruled-out) had ruled compression out. On the mix over a thousand volumes, LZ4 left 78 to 86%, and Zstandard 50 to 63% at under 100 MB/s on a busy machine. It was judged for a batcher, whose batch seldom has two writes
in one directory. One volume that is spread is another matter: all of a shard's paths lie in a few subtrees.

## Where the bytes go

We parsed an acceptor's votes, from 10 shards with one volume of 2 million files in 16 partitions and 3,000 sessions. They had 274 bytes a write, over 74,000 writes.

| | Bytes for each write | How many for each write | Bytes of each |
| --- | --: | --: | --: |
| Commands for one partition, nearly all of it paths | 168 | 0.94 | 179 |
| Their senders: batcher, connection, tenant, session and floor | 18 | | |
| Their tags, numbers and framing | 13 | | |
| Renames between partitions | 22 | 0.059 | 371 |
| The copy of each for its second shard | 21 | 0.055 | 371 |
| Their votes, with the copies | 10 | 0.23 | 44 |
| Logged reads, with a copy for each of nine shards | 12 | 0.12 | 100 |
| Broadcast records, mostly renewals | 10 | | |
| The framing of batches and slots | 1 | | |

So our guess that votes mattered was wrong. Paths are three quarters of the bytes, and no smaller header or vote could reach half.

## The options

Those records, sorted by shard, were compressed in blocks by the tools' own benchmarks, on one core of a busy EPYC.

| | Left | Compressing, MB/s | Decompressing, MB/s |
| --- | --: | --: | --: |
| Zstandard 1, blocks of 1 KiB, as one batch has for one of ten shards | 63% | 83 | 190 |
| 4 KiB | 50% | 140 | 400 |
| 16 KiB | 42% | 200 | 900 |
| 64 KiB, as a slot had for one shard at full size | 37% | 280 | 1,330 |
| LZ4, 64 KiB | 48% | 860 | 3,800 |

Small blocks gain less and cost more. So the proxy leader compresses, since it has all of a slot's batches, and not the batcher. A log that falls behind makes larger slots, which then compress better.

A larger namespace repeats fewer directories, and what is left is names. LZ4 gains nothing on a name that it has not seen, while Zstandard codes each of its characters in about five bits. So we chose Zstandard.
The generator's names are random over 32 characters, and real ones are more regular.

| Not built | Why |
| --- | --- |
| One copy of a rename for both shards | 8% of the bytes, and every node that narrows a value would have to know of it |
| Smaller votes and senders | Under 10% together, and compression takes most of that |
| Handles for directories in place of paths | It would change the interface, and a rename of an ancestor would end every handle below it |

## The design

A packed slot is one batch, with one compressed piece for all shards and one for each. So acceptors, relays, journals and backups need no change, and only the index of a round unpacks it.

Many limits count a value's bytes in order to bound something else, such as the work of a round or the growth between two measurements of memory. A value therefore reports the size that it unpacks to.
Other limits count the bytes of a file, so a piece is padded to a quarter of what it holds. Without that, a megabyte of journal could stand for a gigabyte of replay.

## The result

The same cluster, at a lower rate, stored 140 bytes a write for records of 311. That stretch included the end of the load, whose batches are long and have no repeats.

## A full log that stayed full

The vote log leaves twice its untrimmed size free, so that a replica on the same disk can journal and checkpoint it. Once slots were packed, that was too little for the checkpoint, which holds the unpacked bytes.
`gridlog-sim --lasting` found it in each of four seeds whose log fills its disks: the replicas could not save, so nothing was trimmed and writes stopped for good. Leaving room for what packing had saved ended that.
But the log then held twice as many commands as before, and in 3 seeds of 144 a returning replica was still copying that larger state when the world ended. So the log now counts as if it were not packed, and packing gives it no more room.

On 32 quiet cores, three servers at 1.7 million operations a second wrote 392 MB/s to their disk where they had written 640, with slower checkpoints too. Their CPU was about the same.

**It cost the key-value load dearly at first.** Its writes are 40 bytes with random values, of which Zstandard saved 7%. At 4 million a second that took a proxy leader's thread from 68 to 85% busy.
So a long piece is now judged by a sample of 2 KiB, and left alone unless that loses an eighth. Such samples kept 92 to 97% of that load's bytes, and 28 to 70% of the mix's.

An independent review found that the log's digest covered the packed bytes. A replica that failed to unpack a slot would then have skipped its writes with an equal digest. The digest now covers what was unpacked.

## What stands in the way

The limit is the names' own entropy, and at full size fewer directories repeat than here. That run will show how much. Compressing takes about 1 µs a write, on the thread that a large server's leader and acceptor share.

The rules for a replica's own disk had the same fault as the acceptor's: they took the journal's bytes for the most that the snapshots could grow by. We found that by reading, and they now count what the journal unpacks to.
An acceptor that looks at its neighbour's folder still sees only the files' sizes. So it reserves less for a journal that has yet to be checkpointed, which matters if that replica is down on a shared disk that is nearly full. No run has shown that.
