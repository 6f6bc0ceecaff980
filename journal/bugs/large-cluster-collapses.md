# large-cluster-collapses (fixed)

**How it showed.** A thousand processes on 32 cores started and stayed calm, but answered almost nothing at 5,000 requests a second.
Their connections rose to 245,000, and each leader node had 30,000 messages a second.

**The first guess** was that batchers doubt their homes and then ping every replica. That was one cause of seven, and at this size not the largest.

**Finding it.** The simulator gave each thread a core of its own, so no node could slow another. With `growth --cores`, all nodes share some processors.
At 512 × 150, 32 cores just carried the load, 20 carried it badly, and 14 collapsed, with 29,000 questions a second for the leaders. A count of each kind of message named the rest.

## The causes

Each is a remedy that helps if one node is slow, and that all nodes apply at once if all are.

| Slowness made | Messages a second | Now |
| --- | --- | --- |
| Replicas ask every proxy to confirm payloads, each 20 ms | 244,000 | They ask only from the third attempt on |
| Replicas ask the leaders and acceptors for slots | 33,000 | The wait follows the gaps that close by themselves, and attempts back off |
| A pool ping all its peers again for as long as one was late | 157,000 on the rough network | A repeat goes only to the late peer, and needs no answer of its own |
| Batchers ping proxies while nothing was logged | 76,000 | They ping once for each use, and ever more rarely in a stall |
| Batchers ask the acceptors for watermarks, and hedge reads | 55,000 | Both timeouts follow the answers that do come |
| Batchers doubt homes, and ping three replicas on new connections | About 35,000 | Doubts have a budget, and reports leave only with work |
| Senders pass over relays | 24,000 marks and receipts | A mark is late only beside the others, and one lost packet is no lapse |

Two more were found by reading. A sidecar's unbatcher pinged three new replicas whenever a client's hello was not followed by an answer within 25 ms, which opens every possible connection in the end.
And one slow link of 150 sent all a sidecar's clients to the few other batchers.

## What each step gained

Simulated, 512 × 150 at 5,000 a second. Cells are writes' p50/p99 in ms.

| Shared cores | Before | The changes above | With patience that follows lateness, and fewer pings |
| --- | --- | --- | --- |
| 20 | 43/83 | 13/32 | not run |
| 14 | All writes failed | 31/64 | 12/34 |
| 10 | not run | 99/158 | not run |
| 7 | not run | All failed | 170/239 |

Real processes showed more. These are single runs of 250 nodes at 1,000 a second, on 4 cores of a busy machine.

| | Writes | Reads | Refused | Elections a second |
| --- | --- | --- | --- | --- |
| Before | No percentile | 786/2,155 | 1,888 | 0.3 |
| The changes above, in the better of two runs | 266/1,188 | 152/592 | 0 | 1.8 |
| Fewer pings at a stalled proxy | 481/1,512 | 274/768 | 1 | 0.6 |
| Patience follows the lateness of timers | 118/389 | 81/286 | 0 | 0 |

Linux shares processors equally, so the nodes that need the most starve first: proxies did not run for up to 765 ms. What was left to save was timers, and not messages.
A node now stretches its patience to 32 times the wait for a processor, which slows its pings, reviews and timeouts together.

A thousand processes on 32 quiet cores, with `scripts/growth.py 1000 --rate 5000 --seconds 3`, three runs each in turn:

| | `cef2a058` | `46b36674`, with that patience |
| --- | --- | --- |
| Start, s | 6.2 to 10.9 | 6.1 to 7.3 |
| Idle: connections; messages a second; cores | 36,299 to 38,728; 61,808 to 63,840; 6.5 to 7.1 | 35,205 to 37,552; 61,168 to 63,727; 6.4 to 6.8 |
| Loaded: cores; messages a request | 23.2 to 23.6; 42 to 49 | 22.5 to 23.6; 42 to 48 |
| Writes | 23/108, 48/273, 76/676 | 30/169, 23/190, 102/457 |
| Refused or wrong | 0 | 0 |
| Election, ms | 108 to 126 | 108 to 122 |
| Longest write as a sidecar joins, ms | 395 to 558 | 398 to 539 |

There the patience made no difference beyond the noise. The p99 is far above the 50 ms that we aimed for, and each run had an election or two under load, whose cause we did not find.
In so short a run most requests open a connection, and the script reads the metrics of all nodes twice. The first mistake below was still in both builds.

## Mistakes on the way

- **A longer pause for a busy machine,** of 12 ms, at first followed `Pace`'s own lateness. At a proxy that also counts the node's own work, and the wait for the next batch. So writes on 250 lightly loaded nodes took 7.6 ms in place of 3.3,
  and a step to the peak held back 1 to 2.5% of the requests. The long pause now follows only the wait for a processor. Small clusters still have the false lateness, within their limit of 3 ms.
- **The repeat to one peer made a worse storm.** A pool that was rebuilt forgot that it had repeated its ping. Two proxies that named different active proxies rebuilt it with each pong, so pings doubled with every round trip.
  Three of 500 fresh seeds of `--healing --large` showed it, such as 49400006.
- **Hurrying a relay for half as long** saved 4% of its messages, and was taken back.
- **A model of fair scheduling** in the simulator starved proxies while processors stood idle, and was dropped.

**Cost.** Where messages vanish for good, backing off is slower. With `loss` at 124 × 37, writes went from 14/169 to 17/359, and reads from 5/104 to 31/147. TCP loses a message only with its connection.
Clients also stay at a sidecar whose first contacts are slow, and wait for those.

**Tests.** `a_large_cluster_that_is_short_of_processors_sends_fewer_messages_and_answers_all` has a cluster that failed 39 of 490 requests before.
`a_large_cluster_on_a_rough_network_loses_servers_and_keeps_its_clients_at_their_sidecars` and the tests of `Pool` cover the rest.
