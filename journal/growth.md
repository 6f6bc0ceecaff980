# Growth to a thousand nodes

More machines make gridlog slower: with 512 sidecars and 150 shards, a write takes 31 ms at 1% of the peak, against 3 ms on 60 nodes.
Several steps will address that. This page has the measurement that judges them, its baseline, and the first small steps.

## The measurement

`gridlog-sim growth` is [described in the manual](../crates/measuring/README.md#growth-simulated). A prototype had its own event loop, in which work was free.
That favours any design that pauses less and sends more. So the command is instead built from the census, which counts messages, and the
[service worlds](simulating-service.md), which have costs, frontends and the real client. It adds a layout, a load on every shard, and the usual costs without their slowdown.

It agrees with what real processes did at `766c1b1c`, on the same layouts, up to 250 nodes:

| Idle | Real: messages/s; links | Simulated |
| --- | --- | --- |
| 60 nodes | 10,783; 1,287 | 10,947; 1,255 |
| 250 nodes | 75,925; 18,664 | 75,858; 18,105 |
| 1,000 nodes | 613,000; 287,000, amid constant elections | 275,600; 267,357 |

**A wrong first figure.** An idle cluster was first counted for half a second, like a loaded one, and 1,000 nodes seemed to send 32,000 messages a second.
Their pings come in bursts 2.25 s apart, because all nodes start together, and the count fell between two bursts. It now lasts 10 s, which is still
only four or five bursts at that size.

## The baseline

The rate is 39,000 a second. Latencies are p50/p99 in ms. Each is one deterministic run, with about 4,500 writes and 15,000 reads.
They were taken just before the namespace's records changed, which moved the messages on 60 nodes by 0.03%.

| Sidecars / shards / proxies / columns | 4/1/2/1 | 27/8/2/1 | 124/37/4/2 | 512/150/16/4 |
| --- | --- | --- | --- | --- |
| Nodes | 16 | 60 | 249 | 994 |
| **Fair:** writes | 2.7/3.3 | 3.2/4.1 | 8.6/14 | 31/55 |
| Reads | 1.6/1.9 | 2.1/4.2 | 4.0/8.2 | 18/35 |
| Messages/s | 56,564 | 304,686 | 1,127,654 | 2,116,630 |
| Links | 147 | 1,959 | 32,237 | 352,063 |
| Cores | 1.3 | 7.2 | 24 | 47 |
| Messages/s; cores, at the busiest sidecar | 6,136; 0.08 | 8,972; 0.11 | 8,048; 0.09 | 3,746; 0.04 |
| Replica | 8,930; 0.13 | 9,868; 0.12 | 8,304; 0.09 | 4,054; 0.05 |
| Proxy | 20,354; 0.20 | 39,380; 0.39 | 34,842; 0.35 | 32,132; 0.32 |
| Acceptor | 11,818; 0.12 | 35,786; 0.36 | 51,366; 0.51 | 59,368; 0.59 |
| Leader | 8,206; 0.08 | 4,372; 0.04 | 4,558; 0.05 | 7,128; 0.07 |
| **Delay:** writes; reads | 9.5/12; 7.0/8.2 | 9.4/12; 7.1/9.3 | 13/19; 7.7/11 | not run |
| **Loss** | 4.9/88; 1.7/93 | 8.9/220; 2.5/55 | 7.3/112; 3.8/98 | not run |
| **Both** | 9.8/209; 7.5/207 | 10/409; 7.3/25 | 16/243; 8.5/124 | not run |
| **Join:** the longest write | 61 | 61 | 63 | 157 |

At the peak of 3.9 million a second, 30/12/6/2 gives writes 7.1/10.5 and reads 4.5/7.3, with 683,154 messages a second and 23 cores.
The peak on 994 nodes has not been run. At 39,000 a second, one run of that size takes over two minutes of CPU in the test profile.

- **No node is short of CPU.** The busiest works 59% of the time, so the latency comes from the pauses that bound each node's messages.
- **Loss costs hundreds of milliseconds,** and the longest reads take 0.6 s. The simulator drops a message for good, as a reset connection does, where TCP would mostly send it again.
  Under loss, up to 24 of 15,000 reads and one write failed. We have not looked at whether they were refused or only late. These tails rest on a few losses, so compare them with care.
- **A join holds writes for 60 ms at any size up to 250 nodes.** At 994 nodes the leader also sends or receives 30 MB in that half second.

## Counts instead of scans

| Scan | How often | Now |
| --- | --- | --- |
| A batcher, over every replica's room | Each pong | One insertion. Old entries are skipped where the least room is needed |
| A batcher, over all members to count proxies | Each round | Counted once in an epoch |
| A replica, over every batcher's report | Each ping | A count |
| A standby, over all members for each shard | Each round | Only when it pings, and one pass for all shards |
| The leader, over all members for each shard | Each trim | One pass |

No decision changes, and the figures of 994 nodes under load are the same to the last message. The gain is real CPU, which the price list does not see.
The whole simulation of 994 nodes under load went from 219 s of CPU to 135 s. Those are single runs on a busy machine, and the five changes were not timed apart.

`Shards::poll` still looks at every shard in each round, and does real work for each whose window is filling up. It was 2% of that profile. Looking less
often changes when pings leave, so it belongs with the step that moves flow control onto the traffic.

## Redials

A link that was down was called every 50 ms for ever, so a node with 900 dead links could make 18,000 calls a second.

**Backing off each link by itself was rejected on paper.** An acceptor that restarts calls almost nobody, and neither side of a partition learns that it has healed.
So the pause between calls is the time to find them, and a pause of a second would slow every restart in every cluster.

Instead, links that have failed for a second share 640 calls a second, with jitter, and no pause exceeds a second.
Up to 32 dead links are called exactly as before. When a peer returns, its other link is free at once, and so are all links, at most once a second.

With 200 dead peers on loopback, one endpoint made 3,847 to 3,994 calls a second at the old pace, and 646 to 666 once it had backed off, in 20 runs.
**The cost:** while a node has more than 32 dead links, a peer that returns and does not call may wait up to a second to be found.
A start of 1,000 real processes has not been tried again. That storm was short of CPU and made only 18 calls a second at each node, so this bound alone may not end it.

## Keeping a batcher's shards across epochs: built, and taken back

At each change of membership, every batcher forgets its replicas and pings them all. `e6ed68d2` keeps them if the replicas and the placement are the same.
It must keep the shards' windows too. They used to be lifted until the next pong, which would otherwise be up to 225 ms away.

| While a sidecar joins | Before | With it |
| --- | --- | --- |
| 249 nodes: messages/s; the longest write | 1,137,850; 63 ms | 1,188,686; 63 ms |
| 994 nodes | 2,856,446; 157 ms | 2,336,122; 177 ms |

We expected quicker writes, and got none. Under load the pings are frequent anyway. It does save 260,000 messages at 994 nodes.
It passed the protocol's scripts, with two new ones, and 2,000 seeds. One of the 200 upgrade seeds failed, by running on past a revived grid, which that world no longer does.
But it changes flow control and about half of all seeds, and had not been through the fault suite, so `3654e658` takes it back.
Apply it again once that has run. The pools of proxies and acceptors could be kept in the same way.

The steps after these are in [Large clusters](large-clusters.md).
