# Lasting faults

## The problem

[The simulator](simulating-service.md) leaves crashes, one-way cuts and slow links in place around a working core, and asks for nearly
normal service two seconds later. One seed in ten failed. We sorted the failures by the roles at the two ends of each fault, and
nearly all had one cause: **a node with a bad link answers pings as quickly as any other.** Its pong reported only its queue, and a node
that has lost its work has no queue. So the work came back.

## The causes

| Cause | Harm | Cure |
| --- | --- | --- |
| A replica sent its votes to proxy leaders in turn, also to one that was dead or cut off | Transactions timed out, and up to a third of the requests failed | It pings the proxies with the pool that batchers use, and moves unlogged batches as they do |
| A batcher reached only a proxy that the leader did not | Its writes failed | The proxy's pong includes its distance from the leader. A leader gives way to a standby that reaches more proxies |
| A proxy could not reach the replicas | Every slot was fetched, 50 ms late | The leader compares how many replicas each proxy reaches |
| A batcher or unbatcher had slow links | Its clients waited 70 to 190 ms | Its welcome reports its distance, and clients move to one that is half as far |
| A replica learned slots late, and did not know | Its answers were 60 ms late | Its pong includes its distance from the active proxies and the acceptors |
| The leader's links to the acceptors were slow, and not cut | Proxies learned the long timeout, and kept to the short path | The distance to a quorum is part of the comparison with standbys. This replaced the probe that it made once a second |
| The short path failed with many slots in flight | Each timed out after the one before, so the log stalled for up to 700 ms | The first failure relays them all |
| The leader named a vote's holder that the proxy could not hear | A second election, and a stall of 200 ms | The proxy then asks every acceptor |
| All of a shard's replicas were silent for 300 ms | Refusals | They begin after a second |
| Sessions went home only after 1 to 2 s, and overloaded another batcher meanwhile. That one's own sessions then left too | Refusals for seconds after a batcher's restart | They try after 200 to 400 ms, and then after half of the time that they have been away. A session leaves a slow home after eight slow pongs, and not three |
| When a stall of the whole cluster ended, a candidate's fresh welcome beat the present batcher's stale one | Needless moves, and then the above | The session pings its batcher again before it moves |

## Options

We built only the rows in bold. The others were rejected by argument, and not by measurement.

| Question | Option | Verdict |
| --- | --- | --- |
| How a client learns of a bad batcher | The batcher says `leave` above some delay | Every batcher of a distant cluster would say it |
| | The welcome carries the backlogs | Sessions would move in herds under overload |
| | **The welcome carries only the links' round trips** | Load hardly changes them |
| Who judges a proxy's links to replicas | The proxy adds a penalty for each that it misses | A dead replica penalizes all proxies, and hides the differences between them |
| | The leader gives no slots to a proxy that misses any | It may be the only one that batchers reach, so two cuts would stop the log |
| | **The leader compares the proxies, and only advises** | A dead replica counts against none |
| How a replica finds an unbatcher that it cannot reach | By missing receipts, as before | It sees no slow link, and knows nothing while no client uses that unbatcher |
| | **By echoes** | A batcher can tell a client about a pair before the client moves to it |

An idle link costs four pings a second, and fewer in large clusters. The test that no role's traffic grows with the cluster still passes.

## Wrong guesses

- Proxies at first believed any leader that thought it was in office. One that heard nobody never learned that it had been replaced, and
  told them all that they were out of reach. Its word now carries its ballot.
- A session at first blamed both nodes of a distant pair. It then alternated between two bad pairs, and never tried the good mixture.
  The welcome now gives the distance with and without the unbatcher.
- A replica's distance was at first capped at the time that a repair takes. One that could submit no votes was then chosen whenever its
  peers had a backlog, and its lost votes kept that backlog up.
- We tried to have a replica ask for confirmations when votes come late. It never noticed, since no single slot is missing for long.

## The leader that was not found

The simulator did not find the planted bug `cut-off-leader-stays`, for two reasons. Uniform faults seldom cut the leader in office from
all acceptors, so half of the liveness seeds now add that fault if the leader is outside the core. And the bug left part of the fix in: the
stall made a slot overdue, the probe for that failed, and the leader invited a standby after all.
Of the seeds from 0 to 199, four now collapse with the bug, and none without it.

Two faults were the simulator's own. It took a voluntary handover for a forced election if it counted between the offer and the election.
And its operator gave up after a second on a cluster that was still starting, in about one seed in 300.

## Votes that piled up at a proxy

About one plain seed in 3,000 then made no progress. In each, a proxy with a tiny quantum put one submission in a slot, and its queue was
many seconds long. Every transaction timed out, and the votes and aborts that this caused kept the queue long. There were two causes.

- **Replicas repeated what the proxy still held** (seed 2004045). Aborts and the oldest votes are outside the retry budget. A replica
  now has one repeat in flight. It sends that again under the same ticket, which costs the log nothing unless it was lost.
- **The proxy told replicas that it had no queue** (seed 3002130), so they never turned to an idle one. It meant to put votes first, and
  reported only their wait. But it knew a vote as a batch that takes no position, and votes take positions.

We first believed that votes went first and starved the batchers, and built a rule against that. The traces showed that no vote had gone first.

| Option | Verdict |
| --- | --- |
| Put votes first, and let a batch through after each slot of votes | Not measured. It needs a mark on the message, since one node may be both a batcher and a replica. It would also favour a flood of renames |
| **One queue in order of arrival, whose whole wait is reported** | It is the order in which votes were already served, and nobody can be starved |

A proxy also skips its pause for a replica's batch that takes no position. That was meant for votes too, and does not apply to them.

## A write that became the oldest

Seed 3012694 made no progress with a tenant that had too many results. Such a tenant may send only a session's oldest write, which is exempt
from the retry budget. But a write was judged only as it joined the line of retries. One that became the oldest there stayed until it timed
out, and so did the next. The session's sweep now takes the oldest write out of that line.

## The result

These are fresh seeds, from 100,000 on, with the same flow control and oracles before and after.

| | Before | After |
| --- | --: | --: |
| Liveness: seeds that fail | 104 of 1,000 | 13 of 3,000 |
| Those in which requests failed | 34 of 1,000 | 3 of 3,000 |
| Recovery: seeds that fail, of 1,600 | 147 | 94 |
| Those after a freeze, a cut or a restart | 59 | 32 |
| Those in which the batchers were narrowest, and no request had failed before | 28 | 2 |

The uncapped distance came after these runs, and cured one of the three.

## What remains

- Eleven of the 13 have the log as their narrowest resource. A failover leaves a backlog there, batches are logged again, and the queue
  takes more than two seconds to drain. That is a matter for flow control.
- After a replica has been away for a second at 80% load, its peers stay overloaded until it has caught up. That is [catching-up-delays-recovery](bugs/catching-up-delays-recovery.md).
- A client blames its unbatcher if the replicas that its batcher reaches cannot reach that unbatcher. If that is so for every
  unbatcher, the client never tried another batcher. It took two faults, and was seen once in 4,000 seeds (203756). It now
  leaves the batcher too, once it has tried as many times as there are unbatchers.
- Plain seed 3017562 once broke the oracle `CatchUp`, in an epoch that had ended. A whole column had been rolled back or emptied, and the other
  column, which had chosen the change, had not. The election found the change again, and the first column voted for it while it lacked an earlier
  slot of its own. [The guarantees](../docs/guarantees.md#where-it-stops) allow for that only where both columns chose the change. Neither they nor
  the oracle have been changed, and no script shows it yet.
