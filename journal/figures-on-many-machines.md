# Earlier figures on many machines

This was the manual's page of figures up to `766c1b1c`, with every target, miss and failed run. [The current figures](../docs/performance-cluster.md) are there now.

- **One volume carried the peak, but far outside the latency limit.** For 10 minutes, 30,000 connections got
  897,000 writes and 3,003,000 reads a second over 2 billion files in one volume, with TLS. 0.006% were refused.
  The p99 was 115 ms against a target of 20, on machines where a bare message round five of them had a p99 of 31.
- **The rate grows with the machines.** 48 servers carried 16 times what plain MultiPaxos did.
- **1,000 machines could not be had.** The largest cluster had 74.
- No run gave a wrong answer, and every recorded history was linearizable.

All of it ran on shared virtual machines (AMD EPYC) with a round trip of 1.3 to 3 ms. Their packets pass
through a tunnel with one thread on each machine, and their hosts took up to 60% of a machine's time. There
**even 20,000 requests a second had a p99 of 25 ms**, and in release 0.1 a write crossed the network up to nine times.
[The journal](many-machines.md) has each bottleneck, and the other designs that were tried.

Clients are frontends: a request to a packet, 130 a second on each connection. Each figure is one run
unless it says otherwise. Pairs are for writes/reads. The [raw reports](results/cluster) are kept, and the
commands are [at the end](#running-it-yourself).

## The peak in one volume

Commit `82774d6`, with `workloads/frontends-one-tree.toml`, whose largest directory has about 100 million files. The clients ran on
hosts of their own, each with a [sidecar](../docs/sidecars.md). No machine was left idle, and the planner was on.

| Machines | Cores | Nodes | Cores that the nodes used | The machines' CPU |
| --- | --- | --- | --- | --- |
| 24 | 144 | 12 shards of 2 replicas, with 4 lanes each | 38 | 56% |
| 8 | 32 | 8 proxy leaders | 2.6 | 49% |
| 9 | 36 | A grid of 3 × 3 acceptors | 3.2 | 54% |
| 3 | 9 | 3 leaders, and 3 batchers to stand in for sidecars | 0.4 | 30% |
| 30 | 180 | 30 sidecars; the load | 40 and 61 | 77% |

| 600 s, after 60 s of warm-up | Target | Measured | |
| --- | --- | --- | --- |
| Writes/reads a second | 900,000/3,000,000 | 896,974/3,002,964, which is the mix's ratio | met |
| Refused | under 0.01% | 0.0064% | met |
| Median | | 43/35 ms | |
| p99 | 20 ms, or 40 in one volume | 115/110 ms | **missed** |
| The floor, at the median and p99 | | 12 and 31 ms | |
| CPU that the hosts withheld | | 7% on average, and 36% at most | |
| Longest gap | | 7 ms | |
| Cores | 400 for servers | 221, and the sidecars used 40 | met |
| Resident bytes a file | 80 | 70 | met |
| Wrong answers; digests | none; agree | none; all 24 replicas agreed | met |

![Ten minutes at the peak in one volume](results/cluster/one-tree/timeline.svg)

Loading took 316 s. This is one run, and the second attempt: [the first](one-tree-at-the-peak.md) refused 3.7%
while ranges moved. In this one no move began after the warm-up, so it does not show that ranges can move at the peak without refusals.
The mix over 1,000 volumes of their true sizes has not been run at this size, nor release 0.1 on these machines.

### Failures in that cluster

The same load, for 140 s, while the hosts withheld 10% of the CPU. Killed nodes were started again at once.

| At | Fault | Refused in the next 10 s |
| --- | --- | --- |
| 5 s | A proxy leader is killed | 0.05% |
| 15 s | The leader is killed | **0.4%** |
| 25 s | The leader and 3 of 8 proxy leaders are frozen for 3 s | **8.5%** |
| 35 s | An acceptor is killed | 0.05% |
| 45 s | An acceptor is frozen for 3 s | none |
| 55 s | A replica is frozen for 3 s | **0.2%** |
| 65 s | A sidecar is killed | 0.001% |
| 75 s | A replica is killed | **2.3%** for the remaining 65 s |

The target for one failed node is under 0.1%. The longest gap was 308/14 ms, against a target of 150. The killed replica
read its snapshots in 15 s and its journal in 33 more, and **had not caught up when the load ended**. The digests agreed in a later run.
Two more hosts recorded histories beside the load, while splitting and merging their own volumes. Both were linearizable,
and their longest gap was 1.4 s, during the freeze. The load generators saw no wrong answer.

### Running it

```sh
# hosts.txt gives each machine its role, and each frontend's host the role sidecar.
gridlog init --hosts hosts.txt --batchers 3 --unbatchers 0 --leaders 3 --proxies 8 --grid 3x3 \
  --shards 12 --replicas 2 --lanes 4 --tls
gridlog host --config cluster.toml --data DIR --format          # on every machine

# On frontend's host I of 30. T is a time a little ahead, the same on all.
gridlog bench --workload workloads/frontends-one-tree.toml --part I/30 --threads 4 --load-only
gridlog bench --workload workloads/frontends-one-tree.toml --part I/30 --threads 3 \
  --rate 3900000 --seconds 600 --warmup 60 --start-at T --json > part-I.json
gridlog bench merge part-*.json --report results
```

The rest of this page is of release 0.1, in which a volume had one thread.

## The peak in release 0.1

The plan was 121 servers with 395 cores and 72 load generators. Eighteen requests for more machines, over about
five hours, were refused, with at most 80 on offer. So each replica's machine also ran two batchers and their clients, which
reach them over loopback. **With clients on machines of their own, the highest rate shown is 1.44 million**
([below](#the-ceiling)).

| Machines | Cores | Nodes | Cores that the nodes used | The machines' CPU |
| --- | --- | --- | --- | --- |
| 4 | 16 | 4 proxy leaders, 2 leaders | 1.1 and 0.07 | 36% |
| 3 | 12 | 3 acceptors | 1.1 | 44% |
| 28 | 224 | 14 shards of 2 replicas; 56 batchers with their unbatchers; the load | 23, 40 and 65 | 72% |

Seen from outside, with the tunnels and the hosts' own work, the median machine was 90% busy and the busiest 96%.
The nodes' own figures are from the first 10 s trial, and the rest from the long run.

| Commit `d7a5a05`, 600 s | Target | Measured | |
| --- | --- | --- | --- |
| Writes/reads a second | 900,000/3,000,000 | 893,541/2,991,675, and 0.38% refused | nearly |
| Median | | 66/58 ms | |
| p99 | 20 ms | 188/180 ms | **missed** |
| Longest gap | | 2 ms | |
| Cores | 400 for servers | 252, load included | met |
| Wrong answers; digests | none; agree | none; all 14 shards agreed in `gridlog verify` | met |

![Ten minutes at the peak](results/cluster/peak/timeline.svg)

The machines were short of CPU: half the rate still gave a p99 of 103 to 147 ms. The busiest volume has 13% of the
traffic and one thread, which was 97% busy. So its two machines ran no clients in the long run (52 of 56 parts made up the load), and the
replicas were given a higher priority (`renice -10`). Without either, 2.6% was refused.

Loading took 279 s, after a false start that had put in a tenth. Replicas were resident in 70 bytes a file, and 75
after the run. The workload is `frontends-2-billion.toml`: it flattens the volumes' sizes, for the reason given there.

**Next,** we would run the planned layout. At 45,000 requests a second for each batcher, 24 of them gave a p99 of
51 ms, so we *estimate* 50 to 100 ms for it on these machines. Reaching 20 would take steadier ones.

## The ceiling

Three-core machines, clients on machines of their own, 3 to 8 million files, runs of 6 s, commit `0f26ff6`.
Almost nothing meets 20 ms here, so this is the highest rate tried that was carried in full **with p99 within
100 ms**. The next rate tried was 11 to 25% higher. For plain MultiPaxos none above 90,000 was tried.

| | Servers | Operations/s | Of them writes | p99, ms | Against the size before | Against plain |
| --- | --- | --- | --- | --- | --- | --- |
| Plain MultiPaxos | 3 | 90,000 | 20,700 | 72 | | 1 |
| | 5 | 75,000 | 17,300 | 67 | 0.8 | 0.8 |
| | 9 | 90,000; 60,000 in an earlier round | 20,700; 13,800 | 82; 67 | | 1; 0.7 |
| gridlog | 6 | 225,000 | 52,000 | 40 | | 2.5 |
| | 12 | 360,000 | 83,000 | 30 | 1.6 | 4 |
| | 24 | 810,000 | 186,000 | 85 | 2.25 | 9 |
| | 48 | 1,440,000 | 331,000 | 85 | 1.8 | **16** |

![p99 against rate, by size](results/cluster/ceiling.svg)

Six times plain MultiPaxos is met from 24 servers on. Three doublings gave 6.4 times, or 1.86 each. The first
**missed** 1.7, by 2 ms: 450,000 had a p99 of 102. Half of each size's servers are batchers, and their packets are what runs out.

Plain MultiPaxos stops at the packets of its leader's machine. More nodes make it worse, though not steadily: at
75,000 a second, 3, 5 and 9 nodes had a p99 of 65, 78 and 150 ms in one round, and 40, 67 and 63 in another.
**At low rates it is the quicker design.** Three nodes once held 45,000 with a p99 of 14 ms, which gridlog never did here.

**Again, on other machines** (`572884e`, four cores each, 18 to 28 generators). Their hosts were busier, and took half
the time of the worst. Here every size of plain MultiPaxos ran on the same machines, and up to 105,000 a second.

| | Plain, 3 | Plain, 5 | Plain, 9 | gridlog, 6 | 12 | 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Highest rate within 100 ms | 60,000 | under 75,000 | under 60,000 | 180,000 | 405,000 | 630,000 |
| p99 at 75,000, ms | 141 | 180 | 0.3% refused | | | |
| Against the size before | | | | | 2.25 | **1.6** |

So one doubling missed 1.7 again, by 1 ms: 720,000 had a p99 of 100.7. The trial of five plain nodes at 60,000 began
late and was lost. [A first round](results/cluster/ceiling-few-generators) had a third as many generators or fewer. Plain
MultiPaxos reached 90,000 in it, and never 105,000. gridlog met 100 ms at no rate, because one generator's own machine was full.

## Failures at the peak

The same cluster and load, for 185 s. A gap is the longest time in which no client got an answer.

| At | Fault | Gap, ms | Elections | Holes filled | Messages fenced | Back to its usual latency |
| --- | --- | --- | --- | --- | --- | --- |
| 5 s | A proxy leader is killed | 0/0 | 1 | 3 | 7 | At once |
| 15 s | The leader is killed | 43/0 | 1 | 0 | 0 | 1 s |
| 25 s | The leader and 3 of 4 proxy leaders are frozen for 3 s | 160/81 | 1 | 2 | 686 | 1 s after they woke |
| 38 s | An acceptor loses power | 2/0 | 2 | 3 | 288 | At once; it voted again 6 s later |
| 50 s | A replica of the busiest volume loses power | 0/0 | 0 | 0 | 0 | At once, but refusals doubled for 20 s, and **it did not catch up** |
| 105 s | An acceptor's machine is destroyed and replaced | 94/30 | 6 | 5 | 118 | 20 s; the new one voted after 76 s |

![Failures at the peak](results/cluster/failures/timeline.svg)

Every gap is under the target of 1 s. Twelve more clients recorded a history beside the load: it was
linearizable, its longest gaps were 580/735 ms, and the digests agreed at the end. But the cluster had no slack.
**7.7% of the requests were refused**, and 4% even before the first fault. The restarted replica has one volume,
and so one thread, and caught up only once the load had stopped. At half the peak, with the first five faults,
the longest gap was 182 ms, 0.7% was refused, and that replica served again after 62 s
([report](results/cluster/failures-at-half/report.json)). Its data was on a disk that keeps unsynced writes
through these power cuts; [smaller runs](#power-cuts) test that.

This was the second attempt. **The first collapsed** ([timeline](results/cluster/failures-first/timeline.svg)):
a quarter was refused, and gaps reached 2.7 s. Sessions that the freeze had displaced stayed away, which was
mended (`56cf63b`, in the clients). And with only two replicas, one of them behind, the log could not be trimmed,
and the acceptors' disks filled. That shard was given the third replica that [the guarantees](../docs/guarantees.md) ask
for. That history too was linearizable, and the cluster mended itself once the load had stopped.

**The busiest volume was tried again by itself,** once catching up had been [reworked](restarts-and-catching-up.md)
(`83f0ee0`, 52 four-core machines: 129 million files, 520,000 operations a second through 22 batchers, three replicas,
[report](results/cluster/busy-volume.json)). A killed replica now gained on the log, at 3.1 times its pace, and was 3 s from
serving when the load ended. But it had first taken 83 s to restart, for [a reason since mended](many-machines.md#9-the-busiest-volume-again).
Another replica had fallen behind in the import and served nothing, so one carried the load alone, and 5.2% was refused.

## A poor network

The 48 servers above, offered 960,000 a second for 10 s each, commit `0f26ff6`. Every condition applies to
what every machine sends, the clients' too. The full rate was carried each time.

| | Median, ms | p99, ms | Refused | Elections |
| --- | --- | --- | --- | --- |
| As it is | 19/14 | 46/39 | 0 | 0 |
| 2 ms of delay and up to 2 of jitter | 58/38 | 86/67 | 0 | 0 |
| 0.1% loss | 18/15 | 48/45 | 0 | 0 |
| 1% loss | 23/19 | 84/79 | 0 | 0 |
| Delay, jitter and 1% loss | 65/47 | 130/106 | 77 | 0 |
| One of three zones, with the leader, cut off for 12 s of 24 | 35/37 | 253/259 | 1,432 | 1 |

The zone held 17 of the 48 servers and none of the clients. The longest gap was 56 ms, and the slowest request
took 3.3 s. Elections are not always so rare: the 10 minutes at the peak had 2, and the bulk load before them 16. Nearly
all were for a slot that was overdue. The leader has since become [more patient with a live proxy](slow-is-not-lost.md#slow-slots-that-still-cost-elections),
and the load of that one volume then had one election, and its run none.

## 1,000 machines

**This was not run:** the request was refused. The largest cluster that could be had was the one above, of 72 machines, which survived
the loss of its leader and a third of its servers. Beyond that there are only these:

- **1,000 real processes on one machine** (`5d5d0d1`; `gridlog up --batchers 880 --unbatchers 0 --proxies 12 --leaders 3
  --grid 3x3 --shards 32 --lanes 1`) were ready in 6 s. `status` took 0.2 s and printed 11 lines. Under load the machine
  ran out of CPU at 5,000 requests a second; no answer was wrong, and the 96 replicas agreed.
- **1,000 simulated nodes** (`cargo run --release -p gridlog-sim -- --census 1000`). From 125 nodes to 1,000, no role's
  busiest node sends and receives more messages ([the counts](fan-in.md)).

Connections do not pass that test: every batcher has links to every replica, so their number is the product of
the two. Batches also wait longer as batchers are added, up to 26 ms with 780. **That misses the aim** that nothing grow with the square of the cluster,
though each node's own links grow only in step with it. [A tier between them](many-machines.md#links-which-still-grow-as-a-product) would
shorten the wait and divide the number, but not end that.

## Power cuts

The last such checks, on three servers at `8f93987`, are [in the journal](final-checks.md#the-promises). Two earlier ones follow.

12 servers with 200,000 operations a second, pipelined, and a recorded history beside them. Commit
10c923f, one run. The history of 85,317 attempts was linearizable, and the digests agreed.

| Fault | Slowest request | Refused |
| --- | --- | --- |
| Power cut on an acceptor | 61 ms | 0 |
| Power cut on a replica | 217 ms | 0 |
| A proxy and a leader cut off | 142 ms | 1,818 |
| A proxy, a leader and an acceptor that can send but not receive | 708 ms | 5,845 |
| Power cut on every server, started again after 3 s | No answers for 5.1 s | All, meanwhile |
| 2 ms of delay, 2 ms of jitter and 1% loss on every server, for 12 s | 302 ms; the mean went from 7 to 33 ms | 28 |

A second cluster had 24 nodes with TLS and three shards on three two-core servers, under 20,000
operations a second (`a2ee603`). In each of three runs of 150 s, a server lost power, one was cut off,
all lost power at once, the network lost 1% of packets, and a server was destroyed and replaced with an
empty one. Then the power was cut twice more, and everything was read again.

Every history was linearizable, no acknowledged write was lost, and the digests agreed. Losing one
server, with eight nodes on it, delayed no request by more than 0.7 s. With all of them off for 2 s,
service stopped for 3.5, 3.8 and 8.0 s. The first run failed one check, through a fault of
[the checker](outside-check.md#on-separate-machines).

## Running it yourself

```sh
gridlog bench volumes workloads/frontends-2-billion.toml > volumes.txt
gridlog init --hosts hosts.txt --rate 3900000 --files 2000000000 --volumes volumes.txt --tls
gridlog host --config cluster.toml --data DIR --format          # on every server

# On load generator I of N. The first command loads; T is a time a little ahead, the same on all.
gridlog bench --workload workloads/frontends-2-billion.toml --part I/N --load-only
gridlog bench --workload workloads/frontends-2-billion.toml --part I/N --threads 2 \
  --rate 3900000 --seconds 600 --start-at T --json > part-I.json
gridlog bench merge part-*.json --report results
gridlog bench compare journal/results/cluster/ceiling/*/*.json --out ceiling.svg
```

Beside it, `gridlog history record` and `gridlog history check` judge what clients saw while you cause faults.
With `--split`, the recording also splits, moves and merges its volumes all the time.
The runs above had no TLS, and gave `init` these counts, with `--unbatchers 0 --lanes 2`:

| | `--batchers` | `--proxies` | `--grid` | `--shards` | `--replicas` | Sharing machines |
| --- | --- | --- | --- | --- | --- | --- |
| The peak | 56 | 4 | 3x1 | 14 | 2 | As above; `memory_limit_mib = 20000` |
| 48 servers | 24 | 4 | 3x2 | 6 | 2 | None |
| 24 servers | 12 | 3 | 3x1 | 3 | 2 | Leaders with proxies |
| 12 servers | 6 | 2 | 3x1 | 1 | 3 | Leaders with acceptors, proxies with replicas |
| 6 servers | 3 | 2 | 3x1 | 1 | 2 | All but the batchers |
| Plain (`--plain`) | | | 3x1, 5x1, 9x1 | | | |

The smaller ones ran `workloads/frontends.toml`, with `--connections` at the rate over 130.

## The peak in one volume, with two replicas, on `82774d6`

### The machines

They were 74 shared virtual machines (AMD EPYC) with a round trip of 1.3 to 3 ms, whose hosts withheld 7% of the CPU on average and 36% at most.
A bare message passed round five of them, which is [the floor](../crates/measuring/README.md#the-floor), took 12 ms at the median and 31 ms at p99.

| Machines | Cores | Nodes | Cores that the nodes used |
| --- | --- | --- | --- |
| 24 | 144 | 12 shards of 2 replicas, with 4 lanes each | 38 |
| 8 | 32 | 8 proxy leaders | 2.6 |
| 9 | 36 | A grid of 3 × 3 acceptors | 3.2 |
| 3 | 9 | 3 leaders, and 3 batchers to stand in for sidecars | 0.4 |
| 30 | 180 | 30 [sidecars](../docs/sidecars.md), and the load | 40, and 61 for the load |

The load was `workloads/frontends-one-tree.toml`: 30,000 connections with one request to a packet, and 2 billion files in one volume. TLS and the planner were on.

### Figures

Pairs are for writes/reads. No answer was wrong, the replicas agreed, and the histories that were recorded during the faults were linearizable.

| | Measured |
| --- | --- |
| Requests a second, for 10 minutes | 896,974/3,002,964, with 0.0064% refused |
| Median; p99 | 43/35 ms; 115/110 ms |
| Loading the files | 316 s |
| Resident bytes a file | 70 |
| Refused in the 10 s after a proxy leader or an acceptor is killed | 0.05% |
| The same for a sidecar; for the leader | 0.001%; 0.4% |
| The same when the leader and 3 of the proxy leaders freeze for 3 s | 8.5% |
| Refused after a replica is killed and started again | 2.3% for the remaining 65 s, by when it had not caught up |
| The longest gap between answers, during those faults | 308/14 ms |

![Ten minutes at the peak in one volume](results/cluster/one-tree/timeline.svg)

These runs do not show three things:

- **Ranges on the move at the peak.** No move began after the warm-up. A run in which ranges did move refused 3.7%.
- **Three replicas a shard,** which [a production cluster needs](../docs/sizing.md).
- **Hundreds of machines.** On 129 of one core each, with a floor of 25 ms at the median, reads kept up with 308,000 a second. Writes stopped below 20,000, because the proxy leaders' machines were full.
