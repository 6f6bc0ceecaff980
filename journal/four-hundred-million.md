# Four hundred million files, and eight shards

Two results had no explanation: stalls of 60 to 150 ms in the first load after a large import, and eight
shards that did little better than four. For each tenth of a second of a trial we laid side by side the
slowest answer, the longest sync of each role (`perf record -a` on `ext4_sync_file_enter` and `_exit`),
each thread's samples, `/proc/diskstats` and `/proc/vmstat`. Unless it says otherwise the machine is the
quiet one of [the figures](figures-on-one-machine.md), and a figure is one run.

## The stall

We suspected compaction's writes, huge pages, and copying on write. But 400 million files, traced through
six trials, did not stall at all: no compaction ran, and syncs in the slow tenths took at most 8 ms. Two
other things pointed the way.

- The report of a trial that had stalled showed a gap in *all* writes, and writes that waited twice as long as
  reads. That is the log, and not a lane.
- On a machine whose disk others were filling, a replica's folder shrank by 1.1 GB between two looks.

An import leaves gigabytes of spent journal segments, kept to be written over. When the disk's room fell
below a mark, the journal removed them all in one call. We knew that [freeing is what
hurts](large-replicas.md), and had paced it after a compaction, but not here. The 400 million files leave
18 of 79 GB free, which is near that mark.

On the Xeon, one writer synced 128 KiB at a time while files of 32 MiB were freed:

| Freed | Median sync | 99th percentile |
| --- | --- | --- |
| Nothing | 0.3 ms | 0.6 ms |
| 1 GiB at once, which took 0.2 s | 4.4 ms | 8.3 ms |
| A file every 100 ms | 0.4 ms | 5.5 ms |
| 4 MiB every 100 ms | 0.5 ms | 2.9 ms |
| 1 MiB every 10 ms | 0.5 ms | 1.1 ms |

So each save of the journal now frees 1 MiB, and stops when there is room again. It frees more only if the
disk would otherwise seem to be filling.

To bring the stall on, we loaded 160 million files on 4 shards, and during 5 s at 2.2 million operations a second used
`fallocate` to take the room to just under the largest shard's mark:

| | Freed in the trial | Slowest answer | p99 of writes/reads |
| --- | --- | --- | --- |
| All at once | 4,125 MiB | 82 ms | 37/26 ms |
| 1 MiB a save | 538 MiB | 46 ms | 19.8/15.6 ms |

The first runs were not traced, so this is only their likely cause. It did not raise the number at 400
million, which is still 1.9 to 2.2 million. The busiest threads are the two lanes of the largest shard, whose top
symbols are those that fetch memory. But a third lane did not help, in one round that the host disturbed.
One later round that it left alone, at `8f93987`, held 2.64 million, which is 85% of the number at 20 million.

## Eight shards

Writes alone, offered at 1.7 million a second:

| | Refused in 4 s | Proxy leaders busy | Syncs of votes in the slow tenths |
| --- | --- | --- | --- |
| 2 proxy leaders | 1,401,000 | 79% | 7 to 12 ms |
| 2, with all files in memory | 226,000 | 88%, and 100% when slow | none |
| 4, on the disk | 12,000 | 61% | 11 to 22 ms, at 1.7 GB/s |

The batchers and the generator were not the first to fill. A proxy leader's time goes into copying, in the program and
in the kernel, since it sends each write to three acceptors and two replicas. All five then sync it to the same
disk, about 1,000 bytes a write. We had expected more proxy leaders to be the cure, but alone they held only 1.05
million within the limit. A 2x2 grid, which votes twice and not three times, held 1.31, 1.56 and 1.30 million with them,
against 1.32 for the usual layout.

With 4 proxy leaders and all files in memory, which saves nothing and is only a diagnosis, one search held 1.87 million
with a replica at 100%. That is 6.5 times one shard. Another, with longer trials, held only 1.34 million, and we did not
trace why. Nothing in the program was changed for this: more shards need more proxy leaders and more disks, as
[the sizing](../docs/sizing.md) gives them.
