# Three large servers

With production settings, one machine of 32 cores held 1.1 million operations a second at 0.3.0. More than half of the servers' CPU went to passing messages and waking threads.

## What the studies had found

A prototype ran each zone as one process, with links by value, a fixed beat and pinned lanes. Its threads other than the lanes took 4.1 cores where they had taken 9.6, and it held 1.5 to 1.6 million
in short trials. Spinning lanes, io_uring, UDP, one connection for each peer and doing without the journal gained little or nothing. Near its limit the median jumped to 25 to 76 ms, and nobody knew why.

An independent review found that it could lose an acknowledged write. After a revert, the first member to hear an echo restarted the process, and the acceptor was then believed on its resume record.
It also found the queues unbounded, and the fixed pauses in place of those that slow disks and large clusters need.

## The design

**Members stay members.** The membership, the wire and the log do not know of processes, so any cluster can be changed by a rolling restart. The launcher groups a machine's members by one function, `Config::processes`.

**The replica is a member of its own.** The prototype had leader, proxy, acceptor and replica in one. But a member's roles are fixed for life, so such a cluster could not have given its log a process
of its own on gaining a second shard, and the healer would not have replaced its replicas. Its one thread would also have been full at 2.7 million (estimated from 59% at 1.6).

**With several shards, no replica shares a process.** With the batchers in it, a command that crashed one shard would leave the others with no way in. So that was not measured.

**A revert.** A member that hears the echo sets a flag of the process, which every member reads in each round before it sends or stores anything. An acceptor that stops serving, for any reason,
leaves its resume file and its folder with the process. Each member looks at both as it ends, so whichever is later clears the record and sets the votes aside.

**Links by value** are in the endpoint, and share its budget for each class and its rule for dropping. They stage a round's messages until the flush. The first draft pushed them at once,
which would have let a vote leave before the resume record of the same round was written.

**A batcher's failure must not cost a reload.** The first draft ended the process on any error. A batcher whose port was taken, or a new one without its certificate, would then have kept the acceptor
and the replica restarting. Such a member is now started again within the process.

**The beat** is `Beat::end_round`, which `Host::poll` calls, so the simulator runs it too. It counts clients' requests, and the batches and reads that carry them. Lateness counts from the beat's deadline.

A second independent review found no loss, and two outages. A member that hung kept its process from ending after a revert or a failure, so nothing restarted the others. And a process
whose members had all moved exited with 0. A shared process now exits 4 s after it begins to end, though never before reverted votes are set aside (`stuck-member-keeps-its-server-down`).

**A replica's reported CPU was wrong at first.** It reports the process's time less that of its siblings' threads, and they told it theirs only when they were asked for their status. If it was asked first, it counted
all that they had used since the last survey, and the next trial then showed too little, once even nothing. They now tell it in every round. The figures on this page were read from `/proc`, and were not affected.

## What each part gains by itself

All figures are from 32 AMD EPYC cores that also ran the load, with one volume, TLS, the planner and eight generator threads. They come from builds with switches and tracing, which were not kept.
No answer was wrong. **The trials are short, and their hosts differed more than most changes did.** Two whole runs, in which the host withheld 2 to 7 cores, were of little use, and a third lost about one.

One cluster of 20 million files took 1.4 million a second while the parts were switched off in turn, for 2 s each and three times over. It had the cheaper lanes and store of this release, slowed checkpoints, and the zone's own proxy.

| | Cores: lanes | Batchers | Other loops | Mean latency in the three turns, ms |
| --- | --- | --- | --- | --- |
| All of it | 7.4 | 2.8 | 2.7 | 5.5, 8.3, 8.3 |
| No beat | 8.0 | 3.5 | 3.1 | 5.6, 8.1, 46 |
| No links by value | 7.5 | 3.6 | 3.7 | 7.1, 9.7, 7.5 |
| No pinning | 8.1 | 2.8 | 2.8 | 6.2, 8.3, 6.2 |
| No own proxy, **as it ships** | 7.4 | 3.0 | 3.1 | 5.8, 8.4, 5.8 |
| Then restarted as separate processes, pinned | 7.4 | 4.0 | 3.9 | 7.3, 7.8, 7.3 |
| The same with the beat | 7.2 | 3.7 | 3.8 | 7.3, 7.6, 7.1 |

So links by value save 1.9 cores, the beat 1.7, and pinning 0.8 while the lanes are half busy. The latencies here mostly show the disk's stalls, which are described below.

**The beat is only for shared processes.** In the layout of 0.3.0 at 1.1 million, with 8 million files, the first beat saved 1 core of 18. But it took the median write from 8.5 to 10.8 ms, and the p99 from 17 to 20, twice over.
The shorter beat saved separate processes 0.6 cores, and that was not tried in the layout of 0.3.0.

**The zone's own proxy** saved 0.6 cores. It chose only among the active proxies, so in theory no more servers could hold up the log. But no run with a stalling server showed that, so it was taken back. It is in `f9ca8c99`.

**The prototype's beat was too slow.** At 1.3 million, 0.25 and 0.5 ms in place of 0.5 and 1 took the p99 from 18.8 to 16.7 ms, for 1.6 cores. At 1.6 million it took it from 25 to 21. No beat at all gave 18.5 at 1.3 million.
A floor of 2 ms between a proxy's slots only repeated the pause for bytes, and was deleted.

**The other rules for pauses** were each turned off, in single trials on noisy hosts. The pause for CPU seemed to cost 1 to 3 ms of the median, so it is off while a node beats. Those for round trips, bytes and fan-out
made no difference that could be seen on one machine. They are for real networks and large clusters, which were not measured, so none was deleted. Corking gained nothing on a beat, and is off there.
Writing to links before clients showed no gain beyond the noise, and is kept because it costs nothing.

## What slow requests wait for

Each slot was traced through every stage, with 8 million files and five lanes a server. These are the median and the p99, in ms.

| | 1.4 million, unpinned | Pinned | 1.6 million, pinned, with the shorter beat and cheaper lanes |
| --- | --- | --- | --- |
| Batcher to proxy | 0.6, 3.3 | 0.6, 1.9 | 0.4, 1.8 |
| The proxy's pause | 0.7, 4.0 | 0.7, 2.3 | 0.8, 2.6 |
| To the leader's grant | 0.6, 2.7 | 0.5, 1.8 | 0.5, 2.2 |
| To a quorum of synced votes | 4.0, 12.8 | 2.9, 9.9 | 2.9, 5.5 |
| Waiting for a round | 2.0, 21 | 0.6, 3.0 | 0.5, 2.4 |
| The round | 8.7, 30 | 2.2, 6.8 | 1.7, 4.6 |
| A write, at its client | 19, 53 | 12, 27 | 10.3, 20.9 |

1. **The collapse was in the lanes, and pinning ends it.** Unpinned, 8 to 10 threads waited for a core while 7 cores were idle, and rounds took 30 ms with the lanes 58% busy. Rounds end in order, so a lane that shares a core holds up all.
   Why the kernel stacks them was not found. A deeper pipeline, a lower priority for the lanes, spinning lanes, and idle-class threads that keep the cores awake all gained nothing or did harm.
   So did pinning the batchers, confining each server to eight cores, and letting other threads onto the lanes' cores. Six lanes a server left too few cores for the rest, and four were full at 1.5 million.
2. **With pinning, the p99 of writes is about twice their median.** A rename between partitions passes through the log twice, and such renames are probably most of the slowest 1% (not traced one by one). So the limit of 20 ms needs a median near 10.
3. **In longer trials the disk decides.** With 20 million files at 1.5 million a second, the mean latency was 7 ms in most seconds. But for 5 to 10 s at a time votes took over 20 ms, and both trials of 20 s missed the limit, with a p99 of 45 and 56 ms.
   The three servers share one virtual disk, and wrote 470 MiB/s to it, or 780 with checkpoints running. The stalls were worse during checkpoints, but also came with those nearly stopped.
   Longer strides for checkpoints, and fewer syncs of the journal, did not help. A later trial of separate processes wrote as much and had no stalls. It may have met a calmer disk, and that was not resolved.

## Where it stands

In trials of 3 s, 1.3 million held every time on a quiet host, 1.5 million held once, with the own proxy, and 1.6 million missed by 1 ms. The layout of 0.3.0 held 1.1 million on one host, and missed it on another.
The servers take about 11 µs an operation, where that layout took 16.2. That includes this release's cheaper lanes and store. No rate was held for ten minutes here.

At 1.5 million the servers use 16 cores and the generator 4.3, so 32 cores that are 75% busy would carry 1.8 million. **The aim of 3.9 million is missed, and so is twice the old rate.** What stands in the way, in order:

- The shared disk, to which six members write the whole log. A replica that replayed its sibling's votes would need no journal, which would halve that.
- Two trips through the log for a rename, each with two syncs.
- Copies. `memmove` is an eighth to a quarter of each event loop, and a payload goes to each other server twice, for its acceptor and for its replica.
- The table of duplicate answers, which takes 0.2 cores.

The service lost when a server dies at 60% of the rate was not measured.

## The bytes on disk, and a design to cut them

[A later page](holding-the-rate.md) says what became of this.

Nothing here was built. The totals were measured at the device, at 1.5 million operations a second, of which 345,000 are writes. **Their parts are computed,** from 205 bytes a write, which [the plumbing](plumbing.md) measured on the mix over many volumes.

| For three servers | MiB/s | From |
| --- | --: | --- |
| Votes | 202 | 205 bytes a write, three times |
| Journals | 202 | The same bytes again |
| Marks, and the padding of commits | 11 | About 650 commits a second each, with one page and half a page |
| Padding of the journals | 1 | Half a page every 384 KiB |
| Checkpoints, slowed to 8% for that trial | 33 | Their pace |
| Not accounted for | 22 | Perhaps the votes of transactions, and the file system's own journal |
| **Measured** | **471** | |
| **Measured, with checkpoints at their usual pace** | **768** | |

So padding and the second sync cost few bytes, and the log is written three times on each server: as votes, as a journal, and in effect as checkpoints. A checkpoint of 20 million files is 1.1 GB.
It is due once the journal is as large, or once one of four threads would replay a sixth as much, which is after 0.7 GB. That is one to one and a half bytes of checkpoint for each byte of journal.

**1. Let checkpoints be rarer.** A load now uses every core, but the rule still allows for four threads, and a checkpoint is always due at a journal as large as the snapshots. Make it due by the time that a restart would take
instead, such as 10 s. With a journal four times the snapshots, checkpoints fall to a quarter of a byte for each byte, and all bytes by a quarter to a third. It changes no format, so do it first.
It costs a replica a slower restart, though its acceptor does not wait for that. It also takes more room, and `room_to_grow` must still win on a small disk.
It helps only small shards. A large one would already take longer than that to replay its journal.

**2. Let a journal refer to its sibling's votes.** This saves the second row, which is 43% of the bytes between checkpoints. A replica would save, for each slot, only its ballot and checksum, and read the value from the vote log beside it.
A slot that its acceptor lacks, or has voted on differently, is saved whole, as today. The acceptor hands a trimmed segment to the replica by a hard link, and does not recycle it until the replica has let it go.

- **The copies are no longer independent.** One bad sector takes both the vote and the journal's copy. Today a slot that is not trimmed has up to six, on three disks, and would then have three. The promise counts disks, but
  on a server with two disks it would count one twice, so this must be refused unless both folders share a device.
- **A replica may report a slot as durable only once the vote is synced and the link is.** Otherwise trimming frees the only copy. The link must also outlast a revert, which sets the votes aside, and a wiped acceptor's folder.
- **A vote is not a decision.** A later ballot may supersede it, so the reference must name the record and check its sum. The replica's hash of the log is the last defence.
- **Segments are recycled later,** by a whole checkpoint. The vote log then needs more of them, and a new one is first filled with zeros, which would give the saving back until it has enough.
- **Peers, backups and the archive read the journal,** and so would need the references resolved. With several shards a vote holds every shard's records, so it suits one shard alone.

It needs a format, power cuts at every sync of both folders, and the simulator's faults of disks on both at once.

**3. Compression is ruled out as before.** LZ4 left 78 to 86% of the mix's log, and Zstandard would cost about 0.7 cores a server to halve a journal.

The first two together would leave about 290 MiB/s on average, against 640 to 740 now (computed). **Whether that ends the stalls is not known,** since they also came at 470. So first put the three servers on three disks, or in memory as a diagnosis.
If the stalls go with a disk each, they belong to this way of measuring, and only the first step is worth its risk.
