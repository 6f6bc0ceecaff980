# Compressing tenants apart

**The problem.** [A packed slot](fewer-bytes-in-the-log.md) had all tenants' records for a shard in one Zstandard frame. TLS does not hide lengths, so [a packet was 31 bytes shorter](bugs/packing-leaks-other-tenants-paths.md) when one tenant had guessed another's name.

## The options

| | Why not |
| --- | --- |
| No packing under TLS | It always costs the whole gain, also with one tenant |
| Packing only slots of one tenant | Votes carry other tenants' paths, and name no principal |
| Random padding | It averages out |
| Sorting a batch's records by tenant | Replicas need a batch's records in the order of their positions |
| A frame for each principal | We chose this |

## The design

A shard's piece is divided into runs, each of which has the records of one principal. Batches that have only one principal's records are put side by side, since a reader takes slices in any order.
A run is compressed if it has 4 KiB, or 512 bytes and half of the piece. Many short frames would cost the proxy leader about three times as much for each byte. Everything else goes into frames of raw blocks: short runs, votes, and the records for all shards.

Release 0.4.0 decompresses a sequence of frames as it does one, so this needs no format. It would lose a piece's records in two cases, which the writer avoids: frames that together have exactly the unpacked length, and a raw block of over 128 KiB.

The sample that decides whether long bytes are worth compressing is taken from one run. A sample of the whole piece would have leaked one bit a slot.
Whether a slot is packed, and how it is padded, still depends on the sum of the frames' lengths. That shows how well a tenant's own records compress, and nothing about how they compare with another's.

An archive's segment was compressed again with LZ4, across slots and tenants. It is now one LZ4 block of literals, which every release reads.

## What it costs

[The whole release's rates](cost-of-format-7.md) were timed apart from this.

One machine with TLS, two batchers, 200,000 files and 150,000 operations a second. Each tenant was a process of `gridlog bench` with its own certificate, and all used the same volumes and batchers.
The figures are the bytes that an acceptor received for each write, in three runs of each build, taken alternately.

| Workload | Tenants | 0.4.0 | Now |
| --- | --: | --- | --- |
| `larchmont` | 1 | 123, 124, 126 | 118, 121, 124 |
| `larchmont` | 16 | 107, 112, 113 | 171, 179, 184 |
| `one-volume` | 1 | 89, 97, 100 | 88, 94, 98 |
| `one-volume` | 16 | 84, 85, 85 | 148, 160, 161 |

So one tenant loses nothing that these runs can show, and tenants that share batchers lose about all that packing had gained. The machine was busy, and slots' sizes varied with that.
In one run each, an archive of `larchmont` took 120 bytes a write before and 119 after with one tenant, and 110 and 179 with 16.

A sidecar whose clients have one name sends batches of one principal, and those are still compressed together. We did not measure that.
