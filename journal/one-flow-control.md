# One design for flow control

## The problem

Each fault had been given a limiter of its own, until there were 32, and they began to cause outages themselves. The pacing
of long answers took the planner for a second tenant, and refused most of an honest load. A backlog that the cluster could
have served within a second was refused instead.

## Three designs

All have one fair queue, one retry budget, one back-off, and one rule for refusing: a queue sheds work only once its wait
has been over 50 ms for a second. A batcher holds requests in one queue for each tenant and *resource*, which is the log or a shard.
All delete the tenants' rates, the census of tenants, and the pacing of votes and moves.

- **Queues alone** (28be9b6). A resource reports the age of its queue, and each batcher sets its own rates from that.
- **Granted rates** (93f5983). Batchers report each tenant's demand on their pings. The resource measures its own pace and each
  tenant's true costs, and answers with a rate for each tenant, by max-min fairness.
- **Granted windows,** which we kept. The resource grants each tenant an amount of work in flight, and not a rate.
  [`docs/flow-control.md`](../docs/internals/flow-control.md) describes it.

## Why the first two lost

In the simulator, on 500 fresh seeds:

| | Queues alone | Granted rates |
| --- | --: | --: |
| Seeds that lose most of their load | 17 | 1 |
| Seeds that miss the promise of fairness | 59 | 28 |
| Seeds that leave the narrowest resource idle for over 5% of the time | 54 | 77 |
| Seeds that miss any promise | 141 | 130 |

On real processes, `gridlog drill triggers` ran on 18 virtual machines of 8 cores, three for each of six workloads, with one shard
and `--tolerate-ms 20`. Each machine ran all three builds, in rotating order and at the same rates. The builds were optimized, but
not at link time. The triggers were a pause, twice the rate, and a freeze of all replicas. The rates were chosen by hand, and some were
below the true capacity, so goodput can be over 100%. The hosts were noisy, and we did not record how much time they withheld.

| | The old limiters | Queues alone | Granted rates |
| --- | --: | --: | --: |
| Trials that recovered within 2 s, of 54 | 43 | 42 | 47 |
| Pauses whose backlog got anything refused, of 18 | 15 | 6 | 2 |
| Goodput at twice the rate in each run, %: `larchmont` | 72, 92, 97 | 85, 92, 120 | 93, 107, 107 |
| One directory, with pages of 1,000 names | 62, 95, 127 | 60, 103, 129 | 87, 123, 125 |
| `rename-heavy` | 171, 175, 183 | 181, 184, 200 | 177, 195, 199 |
| `full-quotas` | 106, 116, 148 | 107, 136, 136 | 121, 156, 178 |
| `lease-heavy` | 144, 148, 148 | 119, 133, 149 | 147, 154, 184 |
| `read-heavy` | 116, 165, 193 | 103, 143, 150 | 70, 134, 155 |

With long pages, no build recovered from the overload within 2 s in any run.

`gridlog drill hostile-tenant` ran once for each build, each on its own machine of 8 cores, which the attackers shared:

| Of 39 attacks | The old limiters | Queues alone | Granted rates |
| --- | --: | --: | --: |
| Got the quiet tenant refused for load | 0 | 0 | 0 |
| Kept its p99 above 20 ms | 3 | 30 | 31 |
| Its worst p99 | 28 ms | 654 ms | 650 ms |
| The drill | Passed | Failed | Failed |

Both failed because the attacks filled the shard, and other tenants then got `no_space`. Every node kept within its memory bound.

Batchers that decide alone cannot be fair, so queues alone lost. Granted rates were set aside (4b5b792) for their isolation, which traces then explained.
A rate is obeyed for 25 ms whatever happens meanwhile. A flood's first 50 ms, or one stall, queued hundreds of milliseconds of work, and the
loop that drained it swung between an eighth of the capacity and twice it. With dear writes the queue reached a second.

## Why windows

A window bounds the queue without any feedback: when the resource slows, the batchers stop. It also removed the code that
priced a byte, probed for room and lifted limits. The usual objection is that windows give a tenant a share for each batcher.
Here the resource divides one window between a tenant's batchers, so only the one request that may overdraw each part adds up.

These steps brought the quiet tenant's p99 down. The figures are single runs of `gridlog drill hostile-tenant` on 16 cores of a busy machine.

| Step | `writes` | `long-lists` | `numbered-writes` |
| --- | --: | --: | --: |
| Granted rates | 192 ms | 37 ms | 1,677 ms |
| Windows | 260 ms | 106 ms | 63 ms |
| A node gives clients 0.4 ms of each round, and not 3 ms. A long queue is released in pieces | 13 ms | 19 ms | 28 ms |
| A tenant's deferred reads go on counting against its window, and a flood is cut | 15 ms | 10 ms | |

So the batcher's own rounds mattered as much as the design did. They were 3 ms at list prices, and 10 ms in truth.

**Cutting a flood** is a real trade-off. Without it, a flood keeps every core and the disk busy, and on a shared machine the other tenants wait for those.
The old limiters held a flood to a tenth of a core, which is why they isolated so well, and why they refused honest load. We cut only a tenant
that offers three times the whole capacity, and only until the queue is short.

## The figures for windows

These are on virtual machines of 8 cores, which the load shared. The builds were optimized, but not at link time. The old limiters' figures
come from other machines on another day, apart from the number.

| | The old limiters | Windows | The aim |
| --- | --: | --: | --: |
| Trials of `gridlog drill triggers` that recovered within 2 s | 43 of 54 | 177 of 183 | All |
| Attacks that got the quiet tenant refused, of 39 | 0 | 0, 0 and 0 | 0 |
| Attacks that kept its p99 above 20 ms | 3 | **18, 25 and 23** | 0 |
| Its worst p99 | 28 ms | **176, 229 and 226 ms** | 20 ms |
| The number on 32 cores, in millions a second | 2.64, 2.06, 2.64 | 2.20, 2.42, 2.64 | No lower |
| Lines, without tests, and constants | 4,600 and 161 | About 3,600 and 71 | 3,000 and 70 |

- **The two rows of trials are not alike.** The old one is of the three hardest triggers at rates chosen by hand. The new one is of eleven workloads at 60% of
  a rate that the drill found, with pauses, overloads, freezes, restarts and moves, and of cut links for one workload. Both tolerate 20 ms. It was taken before the
  review's fixes. Five trials recovered after 2.6 to 6.6 s. After a move under `rename-heavy`, a million requests were refused and no recovery was seen in 6 s.
  The cause is not known. For `rising-names` the drill found no rate that holds.
- Goodput at twice the rate was 130% or more of the rate found. That rate is limited by its p99, so this says little. With higher rates chosen by hand, on
  six machines that each ran both builds, windows gave 100, 108, 114, 114, 121 and 181%, where the old limiters gave 79, 108, 92, 104, 95 and 190%.
- **Isolation is worse than it was,** above all under floods of writes and transactions. An earlier build, which aimed for 10 ms whenever tenants shared a resource, had
  a worst p99 of about 100 ms for any single attack. It got the main tenant refused beside a tiny second one, so we gave that up.
- The number is against 949bdb3, from alternating runs, and before the changes to failover. Its batchers took about 6% more processor time.

An independent check recorded 1.1 million calls under load, overload and 55 faults, before the last few fixes, and found no wrong answer. A shard that was restarted
whole under overload replayed its journal for 12 s. After both proxy leaders had been down under overload, the overloading tenant's writes stalled for up to 2 s.

## What an independent review found

It found no wrong answer, and two lasting outages. Both are mended.

- **A dead replica counted as keeping up** when the best one reported a dead unbatcher, since twice that distance was "down". Writes then
  stayed in flight for good. Any client could cause the report, by attaching to that unbatcher.
- **A tiny second tenant got the main one refused** on a disk whose syncs took 2 or 60 ms, because the log then aimed for a short queue.
  The log now keeps a lone tenant's queue unless there is a flood. In the allocator's model, a tenant that grew suddenly could also be taken for a flood,
  and the cut kept the measured capacity low for good. A flood is now probed.

It also showed that one tenant's deferred reads could close every tenant's window, which is mended, and that several ported tests had been
given easier workloads. Those have their old workloads back.

## What remains

[The document](../docs/internals/flow-control.md#where-it-falls-short) lists what a user can meet. Apart from that:

- A proxy leader serves votes in order of arrival. They were meant to go first, but the test that told them from other batches never matched. [Small ones now do](bugs/flow-promise-is-not-kept.md).
- Nothing here has run on more than one real machine at a time, or with more than a few real batchers.

## Wrong guesses

- **We trusted the simulator's fairness, and ran the hostile drill last.** The simulator has two tenants, three kinds of flood and
  a core for each node. The drill should have come first.
- We first inferred a resource's capacity from the age of its queue. A replica does not serve in order, so that failed.
- Obeying the quickest node's grant collapsed, because an idle proxy leader has done nothing and so grants nothing. With windows the busiest node's grant holds,
  since every node is told what the others have finished.
- A slow disk makes even an empty queue old, and a smaller grant never cured that. A resource now allows for the time that work takes alone.
- Leaving stalls out of the measured pace made a disk that syncs in lumps look several times as quick as it is.
- Cutting every tenant to shorten a queue got the quiet one refused. The cut now falls on those over their share.
- A batcher that refused requests in its sockets spent all its time on that. The excess now waits in the client's session.
- That made every ping slow, and sessions then moved between busy batchers in herds. A session now moves for slowness only once in 5 to 10 s.
- One timer for reads and writes followed the quick reads, and so repeated every write to a slow log.
- **Counting a slow replica's reads as finished** let the next replica be given a whole window too, and so on in turn, until each was half a second behind.
  That happened twice, the second time as a cure for a replica that is stuck. Its reads are now forgotten, and only while a peer has room.
- We left stalls out of the measured pace a second time, with the same result: a disk that synced for 130 ms at a time looked five times as quick as it is.
- Taking the mean of light rounds for the disk's own time cured the uneven disk, and made 44 of 30,000 seeds collapse. The mean includes the queue.
- Releasing only 512 held requests in a round, while 2,000 could arrive, cut a busy shard's throughput to less than half.
- A flood's window could simply be the smallest one. We did not build that, since a tenant that was so cut would then seem to flood at any rate.
