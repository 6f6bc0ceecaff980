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
