# Going round slow machines

## The problem

Between shared virtual machines, the cluster's p99 was [the ordinary latency of its worst few](many-machines.md#2-the-limit-of-20-ms).
Their hosts take their cores away for milliseconds at a time. Nodes already avoided a peer that was more than 5 ms behind
on two pings in a row, but such a machine answers most pings at once, so it kept its full share. Worse, every proxy leader
was always in use, and a stall at any of them holds up the log.

## How it was measured

Runs a minute apart differ by more than these changes do. So a throwaway build switched between variants every half second
by the wall clock, on every node at once, and the generator kept a histogram for each variant. A variant had 3 to 5 s
in all, so **differences under about 4 ms of p99 are noise**: two variants that barely differ were that far apart in the first run.

There were 36 three-core machines: 12 with a batcher and its frontends, 4 proxy leaders, 2 leaders, 3 acceptors and 5 shards of
3 replicas, with a million files. Writes took the relayed path. [The floor](../crates/measuring/README.md#the-floor) was 3.0 to 4.2 ms
at the median and 6.6 to 8.4 at p99. Hosts withheld 2 or 3% of the CPU on average, and up to 20% from the worst machine.
Cells are p50/p99 in ms, for writes and then reads. Each row adds to the one above.

| | 5,000/s | 100,000/s | 100,000/s again | 350,000/s | 600,000/s |
| --- | --- | --- | --- | --- | --- |
| Every proxy and replica in turn | 11.1/33, 5.2/22 | 13.8/25, 7.0/17 | 11.0/24, 5.9/17 | 15.3/32, 9.8/25 | 20/50, 15/50 |
| Shares by mean delay | 8.3/20, 3.7/13 | 14.0/27, 7.0/19 | | | |
| **Only the proxies that are needed** | 8.3/14, 3.5/9.5 | 12.4/25, 5.2/13 | 10.4/17, 4.8/11 | 11.5/26, 6.4/21 | 19/50, 14/49 |
| Hedged reads | 8.7/17, 3.6/9.6 | 12.2/20, 5.1/11 | 10.3/17, 4.9/9.8 | | 20/52, 15/53 |
| A second answer to every write | 8.5/13, 3.5/7.8 | 12.5/22, 5.3/13 | 10.3/17, 4.9/11 | 11.5/27, 6.8/23 | 20/53, 16/55 |
| `06ad6d2`, in the next minute | | | 11.5/23, 6.0/16 | | 20/44, 15/40 |

At 600,000 a second nothing helped. The frontends' machines were the limit: they were 70 to 80% busy, with one thread for the
generator and one for the batcher, and no server was over 55%. There the older build was better by 7 to 12 ms of p99, in a
separate run. So was the variant without second answers and hedges by 4 to 6, which is one reason why second answers now stop under load.

## What we kept

**Spare proxy leaders** were the one clear gain. We had thought of proxies as capacity, so that more could only help. But each
one in use is another machine that every request waits for, and sends every replica its own stream of slots. We first meant each
batcher to choose for itself. That cannot work: a proxy that keeps a thirtieth of the batches still takes a slot every few
milliseconds. So the leader chooses, and proxies pass its choice on with their pongs. It counts bytes, since a proxy sends each one
six times and its network fills before its core does.

**Shares by mean delay.** We use the mean, because a machine that stalls has an ordinary median. A share that falls
smoothly needs no hysteresis, and cannot make all batchers stampede to one replica at once.

**Hedged reads** gained nothing that we could measure in calm. With three replicas, choosing the calm ones had already taken
most of the gain. They stay for what happens before the pings notice: with a replica frozen at 200,000 a second, the slowest
request took under 90 ms, against 216. They cost a confirmation, which shares a packet with the answers, and copies of at most a quarter of the batches.

**Second answers** were meant to be as large a gain as the proxies, and were not. Under load they cost the busiest machines, those of the
frontends, more packets. They remain only while a replica sends few replies. The replica decides that by itself, which left
the log's format alone.

**Leadership** moves to a standby that is steadier for 3 s. It never had cause to in these runs, so only scripts and the simulator show it.

## Flush periods

| Pause for reads, writes, slots | 5,000/s | 100,000/s | 100,000/s again | 350,000/s |
| --- | --- | --- | --- | --- |
| As before: a round trip, 1.5 to 2 ms | 8.5/13, 3.5/7.8 | 12.5/22, 5.3/13 | 10.3/17, 4.9/11 | 11.5/27, 6.8/23 |
| 1 ms for all | 8.4/15, 3.5/9.2 | 13.4/23, 5.8/14 | | |
| 3.5 to 4.5 ms for all (slots 3 in the last column) | 9.4/15, 4.8/9.3 | 12.7/21, 6.1/12 | 11.4/17, 6.1/11 | 12.4/23, 7.8/19 |
| 7, 7 and 3 ms | | | | 13.4/23, 9.1/20 |
| As before for reads, 3.5 to 4 ms for writes, 0.7 to 1 for slots | 8.8/15, 3.6/10 | 12.4/21, 5.2/12 | 10.5/16, 4.9/11 | |

Shorter pauses never helped, since the packets cost as much as the waiting saved. Longer ones cost a millisecond at the median
when idle, and took 4 from the tail under load. So the pause now grows with the messages that a batch really causes, which are few
when the cluster is idle, up to 5 ms.

## What lost

Both were a line in the throwaway build, and were compared with the last row of the first table.

| | 5,000/s | 100,000/s |
| --- | --- | --- |
| Every read sent to two replicas at once | 8.4/15, 3.5/9.1 | 12.6/20, 5.4/14 |
| Every acceptor asked for each watermark, and the quickest quorum taken | 8.9/16, 3.6/8.5 | 13.1/24, 5.5/14 |

Neither did better, and both cost packets. Read quorums therefore stay as they were: the quickest of the last race, hedged when late.

## What went wrong on the way

- With one active proxy, a proxy that could not get its slots voted held the log for 2 s, where it had been 400 ms. The leader
  had relied on another proxy's later slot as proof that the acceptors were well. It now sends a no-op through a spare to get that proof.
- A deposed leader and its successor named different proxies. Each change made a batcher ping again, and each pong brought another
  change. A script caught the storm.
- The new timing led the simulator to an old bug: an inquiry about the log did not count as word of its sender's later epoch,
  so a rolled-back grid could revive when it should have been stopped.

## Freezes

At 200,000 a second we froze a replica, an acceptor, each proxy and each leader in turn, for a second. Nothing was refused. A frozen
active proxy delayed requests by up to 142 ms. The frozen leader delayed them by 223 ms, with a gap of 159 in the answers, as in the older build.
A standby on another host now pings eight times in a patience, and takes over after one patience instead of two. On one host
it still waits for two, since a leader there is more likely to be short of a core than frozen.
Scripts show a takeover within 120 ms. That change, and the final rule for pauses, have not been compared with their absence between machines.

## What is open

- **The cost on one machine** should be nil, since none of this is active among nodes of one host. We could not confirm it. Four
  alternating pairs at 200,000 a second, with development builds on a very busy machine, gave 8.0, 8.7, 7.8 and 9.6 µs of the nodes' CPU
  an operation before, and 9.7, 8.4, 10.9 and 9.5 after.
- **The number of active proxies follows the bytes that got through.** A proxy that is full below 100 MB/s therefore calls in no
  spare. And once three or more are active, a batcher's own three are all active ones. Proxies should also report their queues.
- **Under heavy load the active set keeps changing,** about a hundred times in the life of one cluster of 71 machines. Load probably makes a proxy
  later than a spare by more than the margin. A change costs no election, but it was meant to be rare.
