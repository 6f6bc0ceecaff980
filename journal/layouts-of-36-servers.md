# Which layout of 36 servers carries the peak

## The question

This was written before the machines were borrowed. [At full size](where-the-time-goes.md) the log's six machines seemed to be full of bytes, while 30 replicas were 59% idle.
We inferred that, and did not show it. **Does the refusal of writes end when the same bytes leave through more machines?** One machine cannot say, since its nodes share no link.
The answer sets the layout of the run of the whole target, and says whether fewer bytes or a change of the protocol is needed as well.

The log's load does not depend on the number of files, so a tenth of them is enough, and loads in a tenth of the time. It does depend on the 30 sidecars and on the number of shards, so the machines stay the same.

## The answer

**More machines for the same bytes help, but packets cost as much as bytes.** With a proxy leader beside every replica, the log carried nearly the whole peak between short bursts of refusals.

`63c9154a` ran on 66 virtual machines of 8 cores, with 30,000 connections through 30 sidecars. Each row is one trial of 50 to 60 s at 3.9 million a second, with no warm-up. The hosts withheld 2 to 4% of the median machine, and up to 42%.
No answer was wrong, and the replicas agreed after each.

| Layout | Files | Refused | A batch waits, ms | A read waits at its replica, ms | Slots a second, and those relayed | The floor's median and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| For comparison, [the last run](where-the-time-goes.md): 6 machines with an acceptor and a proxy leader, 10 shards | 2 billion | 8.7% | 110 | 70 | 273, 82% | 13, 59 |
| 9 such machines, 9 shards | 200 million | 23% | 53 | 52 | 489, 56% | 16, 55 |
| 6 machines with an acceptor, and a proxy leader beside each of 30 replicas | 400 million | 6.7% | 50 | 16 | 875, 47% | 23, 67 |
| The same, with `messages_per_second = 6000` | 1 billion | 5.9% | 42 | 16 | 1,128, 39% | 20, 55 |

- **Our guess that a tenth of the files is enough was wrong.** A volume of 200 million files had about eleven partitions. One lane of most shards ran at 80 to 90% beside five idle ones, and two shards were empty. That caused the 23%, so the first layout has no verdict on refusals.
  We raised the files for the other rows, which therefore differ in more than one thing.
- **The tunnel costs by the packet.** On a replica of an empty shard, which received 2 MB/s of announcements, it ran 38 to 48% of the time. Under load a bare message took 3 to 4 ms for each hop, on hosts that withheld little. So fewer packets would shorten every hop.
- **All 30 proxy leaders became active,** and sent 15 to 125 MB/s each. Those on starved hosts took the least.
- **The refusals came in bursts, at all calm sidecars at once.** In the last row they fell in the first three seconds, while 30,000 clients found their routes, around three ballots that filled holes, and during a move of seven pieces by the planner.
  Between the bursts about 1% was refused, nearly all on two starved hosts.
- **Five sidecars did not use their threads for sockets.** Their event loops ran at 85 to 95%, where the others ran at 65 to 78%, and requests waited up to 450 ms to be read.
- **Loading was quicker:** a billion files in 121 s, with 30 loaders at once. The loaders' slow start held, and the escrow did not starve.

We lost two minutes by starting a cluster while the last one's nodes still ran. The machines cost 139 core-hours.
