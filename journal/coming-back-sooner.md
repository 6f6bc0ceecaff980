# Coming back sooner

## What had been measured

- At `db916e27`, a zone that failed and returned cost 3.3 s of service with a shard of 1.8 GB, nearly all at its return. Its replica loaded on the cores that the others used, and served while it was still up to 2 s behind.
- A rebuild copied 113 MB/s from a disk of 1.2 GB/s, and 59 MB/s where a round trip took about 50 ms. It had 4 MiB in flight, and loaded only afterwards.
- Copying from two peers was refuted: they bundle partitions differently, so a mix of their files can lack one.
- [At full size](where-the-time-goes.md), a replica of 14 GB on eight cores read its snapshots in 16 s and replayed for 22 s. Journals lapsed during the import, on disks that were under 30% busy.

## The limits

A file takes about 45 bytes in a snapshot, and one thread parses 3 million a second. So eight cores allow 24 million files a second, and a disk of 1.2 GB/s allows 27 million.
The journal comes on top. It may be as large as the snapshots, and a thread replays a byte in about 8 ns, so on eight cores it can take as long again. Checkpoints cost about a microsecond for each write already, so we did not make them more frequent.
A copy is bounded by the slower disk, which syncs after each 4 MiB, and by the two nodes' own threads, which checksum and encrypt every chunk.

## What changed

**A load uses all the cores.** It used four, or one for each lane. Checkpoints are still as frequent as four threads need, so more cores shorten a restart and do not lengthen the journal.
A volume that [its import has cut into 16 partitions](judging-cuts.md) also gives those threads enough to share.

**A load of over 256 MiB has a lower priority.** Our first niceness was 10. Beside a dozen compilers for each core, a restart then took 21.6 s where the old program took 6.1. It is now 5.

**A returning replica waits until it is level.** It needs to know whether a peer can do better, and peers already report how far their disks reach, three times a second. A report is judged when it arrives, since a replica that lags by less than a period
would otherwise seem to have drawn level just before each. No message changed. The lag is measured only from the end of a load, so the first 20 ms of it prove nothing.

**A copy's window** is what was stored in the last two round trips and 20 ms, from 16 to 128 chunks. On a thin link it stays at 16. The source asks its disk for six chunks at a time, where it read one and waited.

**Large files are parsed as they arrive,** while the process is under three quarters of its limit. The load takes a parsed file only if that very version is still on the disk.

**The pace of a checkpoint** took all the free room to be the journal's. But the journal lapses once less than twice its size is free, so only a third of the rest is. We found this by reading, after the lapses at full size, and have not shown that it was their cause.

**An operator's audit** took one partition at a time, on the thread that also writes checkpoints. It now takes one for each core, while full copies of their clones would fit.

## What it gained

A replica of 12 million files was wiped and rebuilt three times, with no load, with its folder in memory, on five cores of a machine that was compiling. The programs had no link-time optimization.

| | The copy, MB/s | From its end until loaded, s |
| --- | --- | --- |
| `fc5e80c7` | 375, 356, 71 | 2.8, 2.6, 2.6 |
| With all of the above | 609, 437, 444 | 0.4, 0.9, 0.7 |

The first column is the window's gain, and the second that of parsing early. A relay was meant to add 50 ms, but the nodes seem to have used it only in the old program's third run, so **the gain on a long link has not been measured.**
In the scripts, the window passes 64 chunks where round trips are the limit, and stays at 16 on a thin link.

Restarts on that machine varied from 3 to 21 s whatever the program, so they were timed elsewhere. In the simulator's `--service --catching-up`, the same 37 of 40 seeds passed before and after, and the other three had the same figures.

### On 32 quiet cores

`fc5e80c7` and `e9793448` ran alternately, three times each, on an AMD EPYC and without link-time optimization. The second has the changes of this page and of [the planner](judging-cuts.md), and no other speed work.
One shard had three replicas of four lanes and 30 million files in one volume, under 600,000 operations a second of the mix. There was no TLS, and all nodes shared one disk. A node that returned had eight of the cores. No answer was wrong, and the replicas agreed.

| | `fc5e80c7` | `e9793448` | The aim |
| --- | --- | --- | --- |
| The first 8 s of load: MB moved | 285, 499, 269 | 0, 0, 0 | |
| Their p99 of writes, ms | 43, 40, 66 | 19, **171**, 17 | 20 |
| A replica and an acceptor are down for 3 s: service lost, s | 0.008, 1.6, 0.005 | 0.012, 0.005, 0.007 | 0.5 |
| That replica reads its snapshots, s | 1.7, 1.3, 1.2 | 1.2, 1.2, 1.3 | |
| It replays its journal, s | 9.6, 11.8, 9.4 | 3.8, 2.7, 4.2 | |
| Millions of files a second over both | 2.7, 2.3, 2.8 | 6.0, 7.7, 5.5 | 20 |
| It serves after, s | 16.0, 16.3, 14.9 | 9.5, 7.2, 9.3 | |
| A wiped replica copies 1.4 GB, MB/s | 280, 410, 230 | 740, 840, **220** | 500, and at least 300 |
| From the end of the copy until loaded, s | 2.2, 1.5, 1.5 | 0.4, 0.4, 0.3 | |
| From its start until it serves, s | 17.6, 12.7, 17.8 | 10.1, 9.3, 18.4 | |
| Service lost meanwhile, s | 0.20, 0.007, 0.006 | 0.005, 0.008, 0.011 | |
| `gridlog verify` with no load, s | 2.3, 2.5, 2.0 | 0.4, 0.5, 0.5 | |

The two bold runs were not traced. The slow copy came in the run in which the machine waited longest for its host. The aims are for 100 million files and a whole zone, so these runs do not show that any is met.

**The restart misses its aim threefold, and the journal is what stands in the way.** Snapshots alone load at 24 million files a second, which is the limit above, and more threads gained nothing there.
The replay's gain is that of eight threads and 16 partitions together, and we did not separate them. The old program also had to replay the transfers of its move. After a copy, most of the time goes to the peer's journal too.

## A second turn, from the records at full size

Ten replicas of 15 GB came back on eight cores each. Their samples show where the time went. Each cell is in cores, for the three replicas that we read.

| Phase | It took, s | Computing | In the kernel | Idle | Read, MB/s |
| --- | --- | --- | --- | --- | --- |
| The first half of 9.5 GB of snapshots | 6 | 4.4 to 4.8 | 2.1 to 2.6 | 0.2 to 0.6 | 870 to 980 |
| The second half | 6 to 9 | 2.6 to 3.3 | 3.9 to 4.1 | 0.2 to 0.6 | 470 to 560 |
| Replaying 2 to 4 GB of journal | 9 to 20 | 2.4 to 3.9 | about 1 | 2.6 to 3.9 | 170 to 280 |
| Catching up with the log | 3 to 9 | | | | |

**The kernel took half of the load.** The state, and the same bytes again in the page cache, nearly filled the machine. In a virtual machine the first touch of a page is dear too: here it was 42% of a load's profile.
So a load now drops each file from the cache as it reads it, and the next bytes reuse those pages.

**Parsing** decoded each file's record with the codec, checked it, and then measured it twice more. The usual item is now checked with a few vector operations, and any other takes the old way. A test compares the two on a million damaged items.
For 30 million files the load's time outside the kernel went from 6.1 to 3.8 s, in one run each. What is left is mostly building the pages and hashing the entries.

Both changes together were timed from a cold disk, alternately, on five cores of a machine that was compiling. The old program had link-time optimization, and the new one had none.

| 30 million files, with 0.8 GB of journal | `63c9154a` | Afterwards |
| --- | --- | --- |
| Reading the snapshots, s | 5.2, 8.2, 4.8 | 2.7, 2.3, 2.6 |
| Replaying the journal, s | 8.8, 7.4, 8.2 | 8.5, 6.4, 9.4 |

The quiet machine was not free, so **nothing was measured at 100 million files.** `scripts/lose-a-zone.sh` now prints those phases, and `scripts/sudden-peak.sh` times a peak.

**The replay** now builds each page's index on the lane that gets there first, and not on the thread that reads. That thread's part of the replay's CPU went from 12 to 9%.
We also let a lane pass over the commands of partitions whose snapshots include the whole page. That gained nothing that we could see, with 6.7 s of CPU before and 7.4 after, so we took it out. The two busiest lanes had half of the work.

**One replica did nothing for 5 s after its load.** Its first peer had not helped, and it then rested before it asked the second. It now asks each peer before it rests. The records cannot tell that rest from a peer that took 4.5 s to answer.

**Journals lapsed 28 times.** By our estimate those disks of 32 GiB were full: a journal may take only a third of the free space, and one of 4 GB lasted through two checkpoints.
The lapse that we followed came in the last seconds of a checkpoint, whose pace aimed to end just as the room did. It now aims to use half of the spare room. That has not run at full size.

**Not built: replaying while the later snapshots are still being read.** An empty stand-in with the snapshot's slot would make the lanes skip a partition until it arrives, and the files would be read in the order of their slots.
By calculation that saves 5 to 7 s of about 22. But half-parsed snapshots would look like waste to the compaction of memory, and would need a second bound on the change feed.

## A third turn, from the run of the whole target

[That run](the-whole-target.md) rebuilt a replica of 9.5 GB in 130 s, and restarted ten in 29 to 109. We read the samples of the rebuilt replica, of its two peers and of four that restarted.

| Phase of the rebuild | It took, s | Rate | The busiest thread |
| --- | --- | --- | --- |
| Copying | 60 | 100 to 250 MB/s, and 160 on average | The source's own, at 55 to 76% |
| Slots that most snapshots already include | 40 | 3,000 slots a second | The copier's own, at 40 to 84%. It decrypts, unpacks and indexes each slot |
| Slots that the lanes must run | 33 | 2,200 slots a second | Six lanes at 50 to 69%, beside a checkpoint |

**The copy was held by its window, we think.** No thread was full, and 160 MB/s is the least window, of 4 MiB, in 25 ms. The window is what was stored in the last 24 ms, so it falls back to the least with every stall of either host.
We first counted over 40 ms more than two round trips, and not 20. That lengthened the queue on a thin link too, and the script that guards that failed. The window now keeps its highest count for twenty such spans, which changes nothing on a steady link.
Five rebuilds with each program, on a machine with a load average of 260, copied for 7 to 21 s and for 3 to 25. **So this gain has not been measured here.**

**A wrong guess** was that the lanes idle because rounds are small, and that a replica which is catching up should run larger ones. They already have 500 KB.

**The source had nearly finished a checkpoint,** by its disk's writes, and the copy held up the rest. So most snapshots were new, and the manifest was 130,000 slots old. Waiting for that checkpoint would have saved up to 40 s, and cost the time that was left of it.
The source cannot tell the copier to wait without a new message, so that was not built.

**A restart is as long as the journal.** The four read their snapshots in 12 to 20 s, and replayed 100,000 to 120,000 slots in 18 to 45 s. On those hosts a replayed write took about 11 µs of a lane, by the slots' mean of 146 writes.
The rule for when a checkpoint is due assumes about one, which is what a small state takes on a quiet machine. By our estimate, those checkpoints came only because the disks were small, and larger disks would have made the journals three times as long.
Checkpoints by the lanes' measured time would bound that. We left it, since they cost a quarter of a core and 100 MB/s each while they run, and the tail at the peak is the first aim.

## At 100 million files

`scripts/coming-back.sh` ran **once** for each program, on 32 cores of an AMD EPYC with one disk and TLS. One shard had three replicas of four lanes, under 600,000 operations a second. We did not measure its highest rate, so that is only a guess at 60% of it.
Each node returned on eight of the cores, and the page cache was not dropped. No answer was wrong. The last four rows have smaller volumes: 5 million files for the peak and the spreading, and 1 million for the planner.

| | `db916e27` | `b5957c5a` | Aim | Verdict |
| --- | --- | --- | --- | --- |
| A zone is down for 14 s: service lost, s | 0.027 | Under 0.001 | 0.5 | Met, but the old program met it too. The 3.3 s came from six shared cores |
| Its replica reads 4.7 GB of snapshots, s | 5.9 | 1.6 | | |
| It has replayed its journal after, s | 26.4 | 16.9 | | |
| Millions of files a second over both | 3.8 | 5.9 | 20 | **Missed.** Nine tenths of it is the journal |
| The cluster is healthy after, s | 37.1 | 22.9 | | |
| A rebuild copies and loads, MB/s | 155 | 345 | 500, and at least 300 | The least is met, and 500 is **missed** |
| The cluster is healthy after, s | 65.2 | 43.1 | | The load ended after 35 s |
| Service lost meanwhile, s | 0.025 | 0.003 | | |
| `gridlog verify` under the load, s | 8.9 | 3.8 | It finishes | Met |
| Writes' p99 in those 12 s, ms | 17 | **135** | | Worse. It lost 0.4 s of service |
| 1.5 million a second at once: the last refusal, s | Still refusing at 20 | 13.2 | 5 | **Missed** |
| Millions refused | 12.0 | 8.2 | | |
| Writes' p99 in the first 12 s at 600,000, ms | 74, for 220 MB moved | **249**, for 105 MB | 20 | **Missed** |
| The rate that holds, planner on over paused | Not run | 1.00 under a full quota, and 0.94 for a queue | 0.9 | Met for the two cliffs, which it left whole |

- **The audit on all the cores** is the likely cause of that p99 under `verify`, since here three replicas share them. It was not traced. Its threads already have a lower priority, so the other suspect is that the lanes copy pages of many cloned partitions at once.
- **The 249 ms** came in the run that waited longest for its host: 10.5 s of CPU in 44 s, against 0.9 for the old program. So it shows no regression by itself, and no gain either.
  A volume that its import has cut moves nothing: the 100 million files had a p99 of 12 ms in their first 10 s, against 39.
- **The restart** can meet its aim only with a journal of a fifth of the length, and so five times the checkpoints, or by replaying while it serves. We judged the first too dear.
- **The peak** needs [cuts that move no bytes through the log](bugs/sudden-peak-is-refused.md).
- **Time ran out in the planner's part.** `scripts/cliffs/crowded.toml` held 550,000 a second whole, and has no figure with the planner on. Nor have `rename-heavy` and `long-pages`, which [earlier had 0.81 to 0.94, and 0.70](spread-or-whole.md). So that aim is not shown for every workload.

## Not done

- Writes under a full quota, on a directory that is too large for one partition, are still transactions.
- `large-shard-restarts-slowly` stays open, since [no design keeps 2 s for every size](bugs/large-shard-restarts-slowly.md).
- `urgent-checkpoint-restarts-a-copy` stays open. A quicker copy makes it rarer. A source that has no room on its disk or in its memory for the version that is being copied must still drop it, or stop trimming the log.
- Votes, catching up, migration and backups still each have their own downloader.
