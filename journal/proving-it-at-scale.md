# Proving it at scale

## The questions

These were written before any machine was borrowed. One machine of 32 cores carries a third of the peak with production settings, and cannot hold three copies of 2 billion files.
Its 1,000 processes share one kernel, and wait for its cores.

1. **Does the peak hold between machines, through failures?** That is 3.9 million operations a second from 30,000 connections through sidecars, on 2 billion files in one volume, with three replicas in three zones, TLS, and ranges moving.
   What do a lost zone, a dead proxy leader and a frozen leader cost at that load, and how long does a full replica take to rebuild?
2. **Does it work on 1,000 small machines,** with delay and loss, and when the leader and 2% of the machines die? How close is the simulator's prediction?

[The rehearsal](three-zones-rehearsal.md) left two smaller questions. They come first, while there is time to mend what they find.

3. **Do writes keep up on about 150 small machines,** now that pings are bounded and proxy leaders and acceptors have 4 cores? That is the fewest with over 64 sidecars and over 64 replicas.
4. **Does the log carry the whole rate over three zones while ranges move?** The rehearsal had full shards but a sixth of the rate. This needs all the machines of question 1, but only a tenth of the files, so it takes a third of the time.

All the machines were shared virtual machines with a round trip of 2 ms. Their traffic passes through a tunnel that uses their own cores. Each row is one run, and pairs are for writes/reads.

## 149 small machines

`233a2336` ran 66 sidecars and 23 shards of 3 replicas on one core each, and 4 proxy leaders and 6 acceptors on 4 cores, with TLS. The load was 100,000 requests a second over 1,000 volumes.
No answer was wrong, the replicas agreed, and each run's history was linearizable.

| Conditions | Median, ms | p99, ms | The floor's median and p99 | Refused |
| --- | --- | --- | --- | --- |
| The defaults | 29/24 | 105/104 | 13, 67 | 0 |
| A round trip of 4 ms and 1% loss. The leader, a proxy leader, an acceptor and a replica are destroyed | 82/68 | 494/217 | 28, 87 | 886 of 4 million |
| The same network without those four, and `messages_per_second = 2500` | 84/63 | 228/193 | 25, 81 | 0 |

So writes keep up. But with delay and loss, a machine of one core was 87% busy at only 2,700 messages a second each way, of which the node itself took 11%. With those costs the simulator
said that 1,000 nodes would not hold 50,000 requests a second. That led to [pauses that follow the queueing](large-clusters.md).

## The whole rate, with a tenth of the files

`233a2336` ran on 94 machines with 571 cores: 30 frontends' hosts, and in each zone 3 acceptors, a leader, 4 proxy leaders, 12 replicas with 4 lanes on 6 cores, and a spare. No answer was wrong, the replicas agreed, and the histories were linearizable.

| 3.9 million a second | Median, ms | p99, ms | The floor's p99 | Refused |
| --- | --- | --- | --- | --- |
| 40 s, after a warm-up of 25 s | 66/93 | never | 54 | **13%** |
| 25 s, five minutes later | 38/29 | 146/136 | 40 | 0.0005% |
| 85 s. A zone loses power for 24 s | 39/28 | never/114 | 25 | 0.46%, none of it for the zone |

Two more runs never began, since a generator needs 21 s to open its connections and we allowed less. With those and with idle time, the cluster cost 188 core-hours, twice what we had planned.

It found five things.

1. **Loading made only 1.6 million files a second,** where an early build had made 6.3. [See below](#why-loading-was-slow).
2. **Four shards had one lane that was full,** which caused the 13%. The planner began one job of 58 pieces, and was still moving six minutes later.
3. **Writes fell to a fifth for 2 s with no fault,** until a standby took over. That caused all the refusals of the last run. We lost that leader's log. In the simulator, [a starved leader does the same](large-clusters.md).
4. **The grid did not grow again** in the first attempt after the zone's return. The leader [paused the log while the newcomers were still far behind](healing.md).
5. **Looking up sessions takes 12% of a lane** when there are 30,000.

### Why loading was slow

The home shard had told clients to send an import again 53,000 times, for 42,000 imports that ran. An import is now atomic, so one that lacks escrow is a transaction, which locks the volume in its home partition.
Those run one at a time. A share of escrow only doubled, and while one import waited for more, every other import for that partition became a transaction too.
The loader's batches of split directories were transactions as well. On one machine the log is so quick that this had not shown.

An import now wishes for 4,096 times its own size, and the loaders send split directories to one owner at a time. We changed both at once. In 30 s of loading on one busy machine, with 12 shards:

| | Imports that ran | Of those, transactions | Sent again |
| --- | --- | --- | --- |
| Before | 14,304 | 962 | 6,367 |
| After | 20,687 | 116 | 554 |

The price is that a load takes a larger part of a tight quota, so that other partitions need a recall sooner. A grant is still at most a fraction of what is left.

### Two ways to look up sessions that gained nothing

We first guessed that commands miss the cache, and prefetched their sessions. But most lookups come from the state hash and the sweep, which visit every session of every partition.
We then gave the hash's lookups a loop of their own. With 30,000 sessions and both builds running side by side, lookups took 1,554 samples against 1,645 with the first change, and 1,771 against 1,739 with the second.
Of their time, 87% is in two loads, which evidently do not overlap. A table that can be prefetched without reading it has not been tried.

## The peak at full size, which failed

`3567bb8e` ran the same layout with 2 billion files, and with 6 lanes on 8 cores for each replica: 94 machines with 652 cores. Loading took 513 s, or 3.9 million files a second.
**The hosts were far worse than 80 minutes before.** They withheld 14% of the replicas' CPU on average, 18% of the frontends' and 21% of the acceptors'. The worst frontend's host and the worst replica each lost 64% for the whole ten minutes.
We had no time for another set of machines.

| 3.9 million a second | Answered a second | Median, ms | The floor's median and p99 | Refused | Refused or over 100 ms | Longest gap in writes |
| --- | --- | --- | --- | --- | --- | --- |
| 600 s, while 44 ranges move | 655,000/2,909,000 | 226/95 | 11, 51 | **8.7%** | 56% | 279 ms |
| 50 s. A proxy leader is killed. Later two leader nodes and three proxy leaders freeze for 3 s | 718,000/2,889,000 | 163/81 | 22, 78 | 7.6% | 49% | 177 ms |
| 150 s. A zone loses power for 25 s | 681,000/2,655,000 | 205/97 | 16, 68 | 14.5% | 57% | 51 ms |
| 190 s. A replica is killed, to be rebuilt on a spare. 29 of 30 generators reported | 204,000/2,830,000 | never/65 | 18, 65 | 19.5% | 48% | **74 s, until the end** |

No answer was wrong, and the four histories, with 76,923 attempts, were linearizable. **The replicas' digests could not be compared** after any run, since some shard had too few that were up to date. The nodes took 112 cores in the first run, in which they did not carry the whole load.
The service that a zone costs cannot be told from the overload.

- **Starved machines harmed everybody.** About 1,500 clients moved to the three batchers that stand in, which were then full. Every generator had over 1% of its writes refused, also on calm hosts. We do not know through which queue that spread.
- **There were 41 new ballots in the ten minutes.**
- **Two replicas fell behind and stayed there.** Their hosts withheld 59 and 66% when we looked.
- **The grid grew again 116 s after the healer began,** through eleven new ballots.
- **The last run stopped all writes, partly by our own mistake.** The replica to be killed was chosen beforehand, and its shard also had the one that was furthest behind. With one copy left, the log could not be trimmed.
  The acceptors had 24 GB of free disk where [our sizing](../docs/sizing.md) asks for over 100, and were full after about 115 s. Reads went on. Two replicas were copying from the same source, and the spare had 7.6 of 7.8 thousand MiB after about 3 minutes. So the rebuild missed its 3 minutes, and we did not see writes resume.
- Our test of which node leads read its log, and matched two. That is why two froze.

## 1,000 nodes on 500 machines

Only 500 machines were to be had. `3567bb8e` ran 474 sidecars and 166 shards of 3 replicas on 474 machines of 2 cores. Sixteen proxy leaders, 6 acceptors, and 3 leaders with a batcher each had machines of 4 cores.
TLS was on, and each replica had one lane. All was well 30 s after the start. The load came from 466 generators, evenly over 1,000 volumes with 200,000 files. The hosts withheld 10 to 14% of the small machines' CPU on average, and 68% at most.

| Offered | Median, ms | p99, ms | The floor's median and p99 | Refused | Longest gap | Simulated at 200,000: median; p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 18,000 for 20 s. It should have been 100,000, but 382 generators missed their start | 24/20 | 104/84 | 8, 28 | 0 | 20 ms | |
| 200,000 for 15 s | 39/31 | 196/194 | 10, 41 | 56 of 3 million | 11 ms | 36/25; 105/44 |
| 100,000 for 15 s, with a round trip of 4 ms and 1% loss | 49/43 | 164/159 | 17, 101 | 0 | 2 ms | 44/34; 340/340 |
| The same for 40 s. The leader freezes for good, and ten machines are destroyed | 59/41 | 260/161 | 19, 53 | 0 | 164 ms | 48/39; 466/196, over the first 1.5 s |

The last two predictions are of a slightly earlier build, and all are for 512 sidecars and 150 shards. The simulator has the medians to within a quarter. It withholds no CPU, which probably explains the longer real tail without loss.

The ten machines had an acceptor, a proxy leader, 8 replicas and 8 idle sidecars. The first successor was elected within 170 ms, and our script then froze it too. The third leader took over 190 ms later, and the healer shrank the grid.
No answer was wrong, and the four histories were linearizable. All 498 replicas agreed after the first two runs. On the lossy network not every shard could be compared, and one survey got no answer in time from 45 nodes, of which 22 were dead or frozen.
The p99 of writes was 3.7, 4.8, 1.6 and 4.9 floors, against an aim of 3.

The four clusters took 808 core-hours.
