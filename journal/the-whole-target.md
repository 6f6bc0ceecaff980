# The whole target on real machines

## The question

This was written before the machines were borrowed. **Do 36 servers carry 3.9 million operations a second for ten minutes on 2 billion files, and what do four faults cost at that load?**
The faults are a zone that loses power and returns, a proxy leader that dies, a leader that freezes, and a replica that is destroyed and rebuilt. One machine cannot hold the files, and cannot lose a third of its power.

Since [the trial of layouts](layouts-of-36-servers.md), slots are [compressed](fewer-bytes-in-the-log.md), a payload gets its slot only once the acceptors have it, a sidecar's clients use shared memory, and the planner's moves no longer starve.

The scripts ran first on one machine, with 11 hosts, 200,000 files and 10,000 requests a second. That found one fault in them: the freeze of the leader also hit its successor, as it had once before.

## The answer

**The servers carried the peak, and the target is still missed.** In ten minutes they refused 0.018% and held no election, where the last run refused 8.7% and held 42 in four minutes.
But the frontends' own hosts dropped another 4.2%, so there is no p99. No answer was wrong, four histories with 433,335 operations were linearizable, and `gridlog verify` found all 30 replicas in agreement.

`12660913` ran once, on 66 virtual machines of 8 cores with a round trip of 2 ms. It lacks the limit on a lagging shard's writes, and the last cuts in the sidecar's and the lanes' cost.
Six servers had an acceptor, and three of those a leader. Thirty had a replica with 6 lanes, in ten shards of 14 GB. Fifteen of those also had a proxy leader, and six a batcher that stands in.
`messages_per_second` was 6,000. TLS and the planner were on. Thirty hosts had a sidecar and 1,000 connections each.

**The hosts were the worst that we have had.** They withheld 19% of the median machine, and 39 to 60% of the worst of each kind, over the whole ten minutes. The floor's median was 26 ms, and its p99 83.

| Aim | Result | |
| --- | --- | --- |
| None refused, with no fault | 4.2%. The servers and sidecars refused 0.018%, and the clients gave up the rest | Missed |
| None wrong | None of 2.24 billion answers | Met |
| A p99 of two floors, which is 167 ms | None. The median was 65 ms for writes and 36 for reads. On the twelve hosts that lost under 15% of their CPU, the median host's p99 was about 300 ms, and 0.26% was refused | Missed |
| 2 s lost when a zone fails and returns | The servers refused 0.3 s of requests while it was down, and 1.5 s while it came back. Requests of over 100 ms cannot be told from the usual | Not shown |
| A rebuild in 2 minutes | About 130 s, of which the last 30 had no load | Missed |
| At most 36 machines | 36 | Met |

### Where the time went

| Phase | It took | The limit |
| --- | --- | --- |
| Loading 2 billion files | 307 s, with 30 loaders and no help. The last two loads took 638 s and 23 minutes | We had counted 350 s for six proxy leaders and slots that were not compressed. It has not been counted again |
| A zone's replicas are ready again | 29 to 109 s, and 59 for the median one, in samples 5 s apart | 11 s, to read the checkpoint |
| A rebuild | 60 s to copy and load 9.5 GB, and 70 s to catch up | About 35 s, at the 300 MB/s of a tunnel |

In the ten minutes, with the values that half, 90% and all of the machines were within:

| | 6 log machines | 30 replica machines | 30 frontend machines |
| --- | --- | --- | --- |
| Computing, % of its cores | 3, 6, 6 | 20, 26, 31 | 23, 26, 27 |
| In the kernel, % | 18, 23, 23 | 17, 22, 23 | 15, 17, 19 |
| Withheld by the host, % | 14, 39, 39 | 19, 26, 60 | 19, 44, 53 |
| Idle, % | 60, 65, 65 | 43, 48, 56 | 42, 52, 54 |
| Its busiest thread runs, % | 42, 55, 55 | 46, 58, 64 | 64, 72, 77 |
| Sent, MB/s | 2, 3, 3 | 34, 105, 123 | 27, 28, 28 |

| What a request waited for | Median, ms | p99, ms | The median before |
| --- | --- | --- | --- |
| Its sidecar to read it | 0.3, 0.9, 1.6 | 54, 247, 305 | 1 |
| The log to choose its batch | 36, 47, 53 | 127, 195, 212 | 110 |
| A read's watermark | 6, 8, 12 | 30, 64, 65 | 18 |
| Its replica to reach that watermark | 0, 0.2, 0.3 | 16, 30, 32 | 70 |
| A round of the lanes | 2, 3, 13 | 26, 48, 64 | 5 |

A write took 139 bytes in the log, where it had taken 280. There were 624 slots a second, of which 615 were deposited first. A request cost a sidecar 7 µs and the load 13, where the trial of layouts had 13 and 21.
Several changes came at once, on other hosts, so this does not say what each gained.

### The faults

They came in one trial of 400 s at the peak. It refused 5.6%, and 5.3% in its first 30 s, before any fault. So the clients' figures hide the faults, and the table counts only what sidecars and batchers refused. Seconds are of the whole offered load.

| From second | What happened | Refused, s |
| --- | --- | --- |
| 0 | Nothing | 0.00 |
| 31 | A zone's 12 servers are cut off and lose power. The healer shrinks the grid after 13 s | 0.31 |
| 61 | They start again, with empty page caches | 1.54 |
| 170 | A proxy leader is killed, and stays down for 20 s. The grid grows again at 182 | 1.09 |
| 200 | The leader freezes for 5 s. Its successor leads after 0.2 s | 1.09 |
| 241 | A replica's machine is destroyed. A fresh one starts at 302 | 1.30, to the end |

No tenth of a second passed without an answered write, but for one as the grid grew. The longest gap in a history's writes was 0.4 s.

- Only the acceptors' folders were on the disks that drop unsynced writes, since those have 8 GiB and a replica needs more. So the replicas were only killed.
- Those disks hold 45 s of the log, where the manual asks for 15 minutes. The acceptors kept about 10,000 slots for the returning replicas, for 90 s. With larger disks they would have kept more, and fewer replicas would have needed a peer's journal.
- The frontends' hosts stayed up. The replica to be destroyed was chosen from a shard whose other two were not starved.
- Refusals came in bursts of 5 to 10 s, also between the faults. From second 180 to 220 a batch took 70 ms where it had taken 50. We do not know why.

### What stands in the way

1. **A sidecar's event loop is one thread.** At 130,000 requests a second it ran 62% of the time. So a host that loses 40% of its CPU fills it, while a fifth of that host is idle. The 16 hosts that lost 19% or more had 95% of the refusals.
   Two sidecars on each host, or twice the hosts, would show whether anything else is left. Neither has been tried.
2. **The floor.** A bare lap of five of these machines takes longer than the 20 ms. A batch takes 1.4 laps.
3. **A rebuilt replica begins far behind.** Its peer's checkpoint was four and a half minutes old, and under the load it gained on the log only slowly.
4. **The grid took two minutes to grow again.** The first attempt waited 102 s and failed, since the last slots took too long to reach the disks.

The machines cost 242 core-hours.
