# The whole target, with a sidecar that can fall behind

## The question

This was written before the machines were borrowed. In [the last run](the-whole-target.md) the servers carried the peak, and 4.2% of it failed on the frontends' hosts.
Its records show that a sidecar which fell 100 ms behind lost its mailboxes, and that its sockets then cost so much more that it stayed behind. That has been mended, and a copy's window now survives its source's stalls.

**Do the frontends' hosts now carry their share, and is a replica rebuilt within two minutes?** One machine shows only a part of the collapse: a request took its event loop up to 4.4 µs there, and 7.8 on the borrowed machines.
The servers and the scripts stay as they were. The frontends get 40 hosts where they had 30, since the load generator alone takes 1.65 cores at 130,000 a second, and the worst hosts had under two left. Without the frontends' failures, the run can also say what a zone's loss costs the clients.

## The answer

**The peak was carried for ten minutes, with 0.010% refused and a p99 of 179 ms. That is 4.4 floors, so the latency is still missed.** A zone's loss and return refused 0.26 s of requests.
But writes stopped for 63 s during the rebuild, because a second replica of that shard was starved and the disks were small.
No answer was wrong, four histories with 556,208 operations were linearizable, and `gridlog verify` found all 30 replicas in agreement, in 8 s.

It ran once, on 76 virtual machines of 8 cores with a round trip of 2 ms. The build was release 0.4.0 without the last changes to the lanes' prefetching and to the journal's caching.
**These hosts were much calmer than the last ones.** They withheld 3 to 5% of the median machine, where they had withheld 19%. With that and the ten more hosts, the run does not show what the sidecar's change gained by itself.
The three hosts that lost 20 to 34% of their CPU refused no more than the others.

| Aim | Result | |
| --- | --- | --- |
| None refused, with no fault | 244,042 of 2.34 billion, nearly all writes, in three bursts. Over half came in the first 20 s | Missed |
| None wrong | None of 4.03 billion answers, in both trials | Met |
| A p99 of two floors, which is 81 ms | 179 ms for writes and 178 for reads, with medians of 51 and 19. On the median host the p99 was 153 and 78 | Missed |
| 2 s lost when a zone fails and returns | 4.6 s in the 105 s until its replicas were level, of which 0.26 s was refused. With no fault, as many seconds of the ten minutes lost 3.7 s to requests of over 100 ms | Met only if that is taken off |
| A rebuild in 2 minutes | 120 s, of which 63 had no writes | Not shown |
| At most 36 machines | 36 | Met |

Loading the 2 billion files took 258 s. One replica fell so far behind meanwhile that it copied a peer's checkpoint.

### Where the time went

The ten minutes held no election. The values are those that half, 90% and all of the machines were within.

| | 6 log machines | 30 replica machines | 40 frontend machines |
| --- | --- | --- | --- |
| Computing, % of its cores | 5, 6, 6 | 22, 29, 35 | 20, 21, 30 |
| In the kernel, % | 23, 24, 24 | 20, 23, 25 | 15, 16, 17 |
| Withheld by the host, % | 5, 7, 7 | 3, 10, 10 | 4, 11, 34 |
| Idle, % | 66, 70, 70 | 52, 59, 60 | 60, 64, 69 |
| Its busiest thread runs, % | 57, 63, 63 | 55, 60, 67 | 54, 59, 79 |

| What a request waited for | Median, ms | p99, ms |
| --- | --- | --- |
| Its sidecar to read it | 0, 0, 0.4 | 3, 16, 52 |
| The log to choose its batch | 44, 45, 49 | 124, 126, 129 |
| A read's watermark | 5, 6, 7 | 15, 16, 32 |
| Its replica to reach that watermark | 0, 0, 0.5 | 16, 28, 32 |
| A round of the lanes | 1, 2, 3 | 8, 13, 25 |
| An acceptor's sync | 0.5, 0.7, 0.7 | 3, 4, 4 |

gridlog's own processes on the servers took 68 cores of 288, which is 18 µs an operation. The tunnels between the machines took another 54.

**We had expected a batch to be quicker on calm hosts, and it was not.** It took 44 ms, where it had taken 36 on the starved ones, though the floor's median fell from 26 ms to 11. So the floor does not explain the writes' latency.
There were 528 slots a second, and each sidecar sent 137 batches a second. Our guess is the pacing: `messages_per_second = 6000` is shared among more senders, and a batch waits for its turn at the sidecar and again at the proxy leader. It was not tested.

### The faults

They came in one trial of 450 s at the peak. Seconds are of the whole offered load, as the clients saw it.

| Seconds | What happened | Refused, s | Refused or over 100 ms, s |
| --- | --- | --- | --- |
| 0 to 35 | Nothing | 0 | 0.8 |
| 35 to 65 | A zone's 12 servers are cut off and lose power. The healer shrinks the grid after 12 s | 0.17 | 1.4 |
| 65 to 140 | They start again, with empty page caches. The grid grows after 6 s, and the replicas are level after 45 to 75 s | 0.10 | 3.1 |
| 140 to 180 | Nothing | 0.01 | 2.2 |
| 180 to 210 | A proxy leader is killed, and stays down for 20 s | 0 | 1.4 |
| 210 to 245 | The leader freezes for 5 s. Its successor leads after 0.1 s | 0.17 | 1.9 |
| 245 to 355 | A replica's machine is destroyed. A fresh one starts at 315 | 0.01 | 3.5 |
| 355 to 435 | **The log is full, and no write succeeds for 63 s.** Reads go on. The fresh replica is ready at 435 | 15.6 | 18.0 |
| 435 to 450 | Nothing | 0 | 0.4 |

### Why the log filled

1. The host of one of that shard's other two replicas withheld 55 to 65% of its CPU. Its checkpoints were written at about 75 MB/s.
2. At second 340 its journal lapsed. The journal's thread had not stalled, so we infer that it had run out of room: the replica had 24 GiB of disk for a state of 14, and the manual asks for twice the state.
3. A replica that has lapsed is durable only up to the gap, until its next checkpoint ends. That took over two minutes.
4. Trimming needs two replicas of each shard, and the third was still copying. The acceptors' disks have 8 GiB, and were full about 20 s later. The manual asks for 181 GiB, which hold 15 minutes.

So the cluster did as the manual says, and disks of the size that it asks for would have prevented the stop. The last run had chosen a shard whose other replicas were not starved, and this one did not choose.
The limit on a lagging shard's writes did not keep the other shards writing. One host's slow checkpoint needs only a margin of disk, and the margin is what these machines lack.

**The wider window gained nothing that we can see.** The copy took 89 s for 9.2 GB, where it had taken 60 s for 9.5. We did not find out what limited it. Catching up took 30 s, with no writes beside it.

The machines cost 301 core-hours.

## Is the pacing too slow?

This question was also written before its machines were borrowed. With 15 active proxy leaders and 528 slots a second, each sends a slot every 28 ms, and a batch waits for half of that.
We chose `messages_per_second = 6000` when the tunnels were full, before slots were compressed. **Does the default of 20,000, or more, now bring the p99 nearer to two floors?**
One machine cannot say, since the price of quicker pacing is the tunnels' work for each packet. The machines and the files are as before, and the build is the release's.

**No, as far as one trial of 50 s on worse hosts can say.** With 20,000 the log took 692 slots a second where it had taken 528, and a batch still waited 44 ms.
Each node of a large cluster sends less by itself while its messages queue, so the setting is not what limits it here. The busiest thread of the acceptors' machines is their tunnel, and it ran 56 to 78% of the time.

| | 6,000, for ten minutes | 20,000, for 50 s |
| --- | --- | --- |
| Withheld from the median log machine and frontend's host, % | 5 and 4 | 15 and 15 |
| The floor's median and p99, ms | 11, 41 | 32, 83 |
| A batch waits, on the median host, ms | 44 | 44 |
| Writes' median and p99, ms | 51, 179 | 59, 570 |
| Reads' | 19, 178 | 28, 449 |
| Refused | 0.010% | 0.52%, of which 85% on the four slowest hosts, which lost half of their CPU |

The hosts differ more than the settings, so we gave the machines back without trying more. No answer was wrong, and the 30 replicas agreed. Its histories were not collected. Loading took 319 s.
This trial is the nearer comparison with [the first run](the-whole-target.md), whose hosts withheld 19% and failed 4.2%.
The setting's share of the latency can be judged only on a network whose packets are cheap, and we have none. The machines cost 100 core-hours.
