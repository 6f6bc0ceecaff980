# A shorter write path

A write crossed the network nine times: client, batcher, proxy leader, leader, proxy leader, acceptors, proxy leader,
replica, unbatcher, client. On shared virtual machines a crossing costs about a millisecond before any work is done, and
at 2,000 requests a second the median write took 1.8 to 1.9 times as long as under plain MultiPaxos, which has four.
The aim was 1.3 times.

**We reached 1.5 times, so the aim is missed.** The short path saves 2 ms on an idle cluster and 0.5 to 1.6 ms
under load, and a frozen proxy leader no longer stops writes. It did not measurably shorten the tail under load.

## The design

The proxy leader sends its payload to a column and to the replicas *while* it asks for the slot. The leader assigns the
slot at that column's acceptors, and they announce their synced votes to every replica. So the write goes from the
proxy to the leader, the acceptors and the replica, and never back through the proxy: seven crossings, or five from a
[sidecar](../docs/sidecars.md). [The architecture](../docs/internals/architecture.md#a-write) has the picture.

Consensus had held under every fault test, so we made the short path a first attempt at the *same* Phase 2. A payload and its
assignment make exactly the proposal that the proxy would have sent, and the acceptor votes on it by the same
function. Nothing on a disk has changed. The proxy still counts votes, and if they are late it sends the whole
value, as before. Losing anything that is new is like losing one of the old messages.

| Trap | What answers it | Planted bugs |
| --- | --- | --- |
| A replica adds up votes that are not a quorum | It counts by slot, ballot and payload, in one column of the ballot's own epoch | `replica-counts-*`, `replica-trusts-one-vote` |
| A vote is announced too soon | Announcements wait for the sync, which raises the watermark first | `announced-before-sync`, `announced-above-watermark` |
| An assignment waits through an election | The promise is checked when the payload and the assignment meet | `assignment-not-fenced` |
| A name stands for two contents | The content is fixed before the ask, and each run draws tickets from a new random point | `payload-names-repeat`, `payload-resealed` |
| A slot has no payload | The proxy relays it. If the proxy is dead, a higher ballot fills the slot | `lost-payload-filled-in-place`, `retry-not-relayed` |
| A payload has no slot | It is dropped after a second, and the memory for such payloads is bounded | `payloads-never-collected` |
| A slot's time is before its commands | Only what was at the proxy before the ask is in the payload | `late-batch-joins-payload` |
| A write is answered on its votes | A payload is held apart until it is chosen, and then takes its turn | `applied-out-of-order` |

## The options, measured

One binary switched between the paths every second by the clock (commit `e476fdf`), and the load generator kept a
histogram for each. That was on 47 three-core virtual machines, with frontends' clients, one million files and no TLS.
Each trial ran once, for 9 to 20 s, so a path had 3 to 5 s of it. The hosts withheld 3% of the CPU on average in the first two
rows and 9 to 17% in the others, and up to 57% of one machine's. We did not measure the floor, and nodes did not yet go round slow machines.
The full peak of 3.9 million was not tried. Cells are writes' p50/p99 in ms.

- **Relayed** is the earlier path.
- **Assigned** has the leader assign the slot at the acceptors, but the votes go back through the proxy. It adds only six small messages.
- **Short** also announces votes to the replicas. An acceptor sends at most 20,000 announcements a second.
- **Unpaced** is Short without that limit.

| Layout | Rate | Relayed | Assigned | **Short** | Unpaced | Plain, at the same time |
| --- | --- | --- | --- | --- | --- | --- |
| 16 servers, remote batchers | 2,000 | 10.5/24 | 9.6/23 | **8.3/22** | 8.9/23 | 5.5/11 |
| | 100,000 | 10.4/35 | 9.9/29 | **9.9/32** | 9.6/28 | |
| 4 proxies, 10 shards of 2, 18 batchers beside their clients | 2,000 | 10.4/36 | 9.3/28 | **8.3/22** | 8.4/24 | 5.7/15 |
| | 100,000 | 16.2/42 | 14.5/40 | **15.6/43** | 15.3/43 | |
| | 900,000 | 25.2/85 | 23.9/82 | **23.6/82** | 23.5/79 | |
| The same, with each batcher its own proxy leader | 2,000 | 9.2/26 | | 7.4/23 | | 5.8/11 |
| | 100,000 | 32.7/66 | 25.2/64 | 20.8/48 | | |
| | 900,000 | 44.9/101 | 43.6/91 | 35.6/84 | | |

Plain MultiPaxos took no notice of the switch, and its median still ranged from 5.5 to 5.8 ms between the turns of the first
trial, and from 5.7 to 7.2 in the others. So a difference of about a millisecond may be noise. The table gives its figure for the relayed turn.

Then faults, at 300,000 a second on the larger layout, each once on either path. A freeze lasted 1 s. Cells are the longest time in
which no write was answered, in ms, for the clients of all but the edge that was frozen or killed.

| | Relayed | Short | With proxy leaders at the edge: relayed | Short |
| --- | --- | --- | --- | --- |
| A proxy leader is frozen (twice) | 54, 58 | **0, 0** | | |
| A proxy leader is killed | 0 | 0 | | |
| The leader is frozen; killed | 162; 155 | 184; 155 | | |
| An acceptor is frozen; killed | 0; 2 | 1; 20 | | |
| An edge is frozen | 8 | 0 | 67, 87 | 4, 40 |
| An edge is killed | | | 1 | 33 |

No answer was wrong and the digests agreed in every trial. Two requests were refused in these faults, on the relayed path.

## What we kept

**Short, with separate proxy leaders.** It was the quickest on an idle cluster, and within the noise of the best under load. Once
a slot is given out, no single machine stands between it and the replicas, which is why a frozen proxy leaves no gap. Assigned has half the
gain when idle and lacks that property. Pacing cost nothing that we could see, and it bounds the acceptors' packets.

**Not proxy leaders at the edge.** That layout met the aim when idle, at 1.3 times, but it was a third to a half slower under load. Each
of 18 edges takes its own slots and sends each to every replica, and every write waits for the slowest edge's payload. A frozen or killed edge
also stopped everyone's writes, for up to 40 ms. It is only a layout, so nothing had to be removed. Gathering all the edges' payloads into one slot
might mend it, but that changes what a slot holds, and we did not build it.

**The relayed path stays,** because retries, recovery, ticks, changes of membership and payloads over 256 KiB take it. `short_path = false`
makes a proxy leader use it for everything.

## What it costs

- The leader handles six messages a slot with three rows, where it had three. That does not grow with columns, replicas or bytes.
- Each acceptor sends to every replica, up to `messages_per_second`. Under load it announces every 50 µs × replicas, so with 200 replicas a vote
  may wait 10 ms, which is more than it saves. We measured 4 and 20 replicas. Far beyond that, try `short_path = false`.
- A replica that can hear proxy leaders but no acceptor used to keep up, and now does not. Batchers pass it over, as they do any replica that lags.
- On one machine a crossing costs little, and the short path mostly adds messages. With 4 shards of 2 replicas at 200,000 a second, on a busy machine,
  the nodes used 1.99 cores against 1.92 in one pair of runs, and 1.65 against 1.52 in another. It is the default there too, so that local fault tests
  run the path that production does.

## What checked it

- **The model** came first. It has assignments that wait for their payloads, and replicas that decide from any votes that they have heard.
  Nine cases were exhausted, the largest with 7.9 million states, and each of six new defences is missed when it is taken out.
- **The simulator** judges payload names, assignments and announcements, and can cut each new kind of message. It ran 138,000 fresh seeds, of which
  24 failed. We found none of those to be the short path's doing, but see below.
- **Scripts** in `short_path.rs` take each trap message by message. The older scripts stop a value at its `Accept`, so they stay on the relayed path.
- **Fifteen planted bugs,** those in the table above, are each caught by these scripts.
- **Chaos** passed 16 runs of 25 s with real processes, in which over nine slots in ten took the short path unless the layout was plain.

| Failed seeds | What happened | Mended |
| --- | --- | --- |
| 10 | A past grid came back to life, though a node had heard from a later epoch. What it had heard was an inquiry about the log's ID, which did not count | Yes |
| 5 | At a first start, a node left the log and had to join it again, because a quorum of acceptors had not yet heard its ID | No |
| 3 | After every acceptor was wiped, a logged read's parts were of different log times. The client joined a part of the earlier log with parts of the new | [Yes](keeping-logs-apart.md) |
| 3 | After such a wipe, a replica of the new log spoke with an epoch of the earlier one, and a batcher's reads waited for that epoch for ever | [Yes](keeping-logs-apart.md) |
| 3 | After such a wipe, a replica of the earlier log had not stopped in time. In the two that we traced, no payload had been sent | No |

## Wrong guesses

- We expected two crossings of nine to be a fifth of the latency at every load. That held only when idle. At 900,000 a second a read, with its
  fewer crossings, took 20 ms of the write's 24: the time goes to busy machines, and not to the number of crossings.
- We expected the announcements to be what ran out first, and built Assigned as the way out. With 20 replicas they made no difference.
- Batchers and proxies pause for a round trip between sends. Without those pauses the median on 16 servers fell from 8.3 to 7.7 ms, but plain MultiPaxos
  fell from 5.5 to 4.0. So removing them helps both, and makes the ratio worse.
