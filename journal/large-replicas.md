# Large replicas: restarts, small disks and rebuilds

Three targets had been missed: a restart at 5 million files a second, and a p99 of 20 ms both on an
8 GiB disk and during a rebuild. All figures here are from one machine that was also building, at a
load average of 20 to 40, and whose one disk all nodes shared. They are rough.

## A volume that fills its replica

A tenth of 130 million files in 16 GiB and 24 GB, at 400,000 operations a second for 70 s:

| | Lapses of the journal | Most resident | Most disk |
| --- | --- | --- | --- |
| Before | 2 | 1,300 MiB | 1,766 MiB |
| After | 0 | 1,189 MiB | 1,697 MiB |

The journal kept room for the largest file, and went on keeping it while that file's draft was using
it. And the clone kept every page until the whole image was written. Now it lets go of each at once,
and a partition whose copy would not fit is written at full speed.

## Restarts

One thread loads about 3 million files a second, and replays a byte of the mix in about 8 ns. A
write is about 290 bytes. In the benchmark's namespace one volume is half of its shard, in size and in
load, so more threads alone could not help.

- **One volume is restored on several threads.** One reads and checks, one skims, three build leaves.
  The format did not change. A volume of 50 million files loads in 3.8 and 4.4 s on 4 cores. Before
  reading had its own thread, and the skimming went a word at a time, it took 4.4 and 5.6 s.
- **Replay has four lanes of its own,** which even out their work, and then hand over.
- **A compaction is due when the busiest of those would have a sixth of the images' size to replay.**
  That is a journal of two thirds of the images if the load is even, and of one third if half is on
  one volume. The price is writing 1.5 to 6 times the journal's bytes, in place of once.

Writing hot partitions more often than cold ones was dropped on paper. Where the large volumes are
the busy ones, it would save about a third.

| On 4 cores, 2 lanes, cold cache | Seconds | Files a second |
| --- | --- | --- |
| 80 million in 1,000 volumes, 1.3 GB of journal, before | 19.3 | 4.1M |
| after | 12.0, 10.8 | 6.7 to 7.4M |
| 50 million, 55% in one volume, after each 30 s of load | 10.4, 9.8, 15.8, 13.0 | 3.2 to 5.1M |
| just after their import | 12.2 | 4.1M |
| 50 million in one volume | 15.5, 12.7, 12.9, 20.1 | 2.5 to 3.9M |
| just after their import | 20.2 | 2.5M |

These came before the thread for reading. **So the target is met only where no volume dominates.** An
import is replayed on one thread, since it goes volume by volume, and it outruns compaction. Each
restart also throws away the compaction under way, so a series of them is worse than one.

## Freeing is what hurts

Three writers synced 128 KiB at a time, as acceptors do, beside six at 70 MB/s each:

| The six were | Median sync | 90th percentile |
| --- | --- | --- |
| Absent | 0.5 ms | 0.7 ms |
| Growing files | 0.5 ms | 1.0 to 1.2 ms |
| Writing over files | 0.4 to 0.6 ms | 0.9 to 1.0 ms |
| Cutting files down by 1 MiB a sync | 0.6 ms | 3.9 ms |

So while the disk has room, each image keeps its last version as a spare, the next is written over
that, and the two exchange names. Passing one spare from file to file, largest first, would need no
room, but would still free the largest file each time.

## The stall on the small disk

A timeline of latency, of a probe's syncs and of `/proc/diskstats` showed a chain. A compaction took
its time and left the next too little room. That one could not catch up through a loop device, so the
journal lapsed, and trimming stopped for 30 s. When it went on, all three acceptors deleted their
backlog at once, 2.3 GB, on the thread that writes votes: a gap of 534 ms, and refusals.

Acceptors now free 1 MiB after every 32nd batch. A compaction leaves half the room for the next, and
syncs every 4 MiB when it is in a hurry. Longer strides alone did not prevent the lapse.

With 80 million files and 800,000 operations a second, a full load straight after the import still
lapsed the journal, but trimming went on without a gap. After 45 s of rest first, nothing lapsed in
45 s of load, the disk held at most 6,962 MiB, p99 was 15 and 16 ms, and 0.01% was refused.

Four runs before that had a p99 of over 200 ms, which I put down to the disk and then to builds. The
likely cause was my own: two generator threads, each nearly 80% busy. The last run had five.

## The rebuild

The lender's reads are on its journal's thread, and no lane waits for them. What was found:

- Batchers judged a peer by the better of its last two pings, and one of those was from before it
  died. So a replica that was still up to 2 s behind got its share of the work for one ping.
- The lender's reads set off 8 MiB of read-ahead, and the newcomer read back from the disk what it had
  just written. Neither happens now, and a page of the journal is 1 MiB in place of 4.
- The script freed the lost replica's gigabytes in the middle of the run.

A copy is not paced. That would spare a shared disk, but the lender cannot compact meanwhile.

With 40 million files under 700,000 a second, the replica served again after 27 s of a 36 s run. p99
was 28 ms for writes and 10 for reads, so **writes still missed**. 974 requests were refused, all in
the second of the kill. The other slow seconds were those in which the probe's syncs were slow too.
