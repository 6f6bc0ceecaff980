# One design for flow control

**This design is built, but it is not in the tree.** It is steadier than the present limiters for a tenant that is alone,
and much worse at protecting one tenant from another. Commit 4b5b792 takes it out, and reverting that commit brings it back,
with its page `docs/flow-control.md` and [its simulator](simulating-service.md).

## The problem

Each fault had been given a limiter of its own, until there were 32, and they began to cause outages themselves. The pacing
of long answers took the planner for a second tenant, and refused most of an honest load. A backlog that the cluster could
have served within a second was refused instead.

## The two designs

Both have one fair queue, one retry budget, one back-off, and one rule for refusing: a queue sheds work only once its wait
has been over 50 ms for a second. A batcher holds requests in one queue for each tenant and *resource*, which is the log or a shard.
Both delete the tenants' rates, the census of tenants, and the pacing of votes and moves.

- **Queues alone** (28be9b6). A resource reports the age of its queue, and each batcher sets its own rates from that.
- **Grants** (93f5983). Batchers report each tenant's demand on their pings. The resource measures its own pace and each
  tenant's true costs, and answers with a rate for each tenant, by max-min fairness.

With grants, flow control takes about 3,000 lines and 65 constants, counting the parts that were kept and no tests.

## The figures

In the simulator, on 500 fresh seeds:

| | Queues alone | Grants |
| --- | --: | --: |
| Seeds that lose most of their load | 17 | 1 |
| Seeds that miss the promise of fairness | 59 | 28 |
| Seeds that leave the narrowest resource idle for over 5% of the time | 54 | 77 |
| Seeds that miss any promise | 141 | 130 |

On real processes, `gridlog drill triggers` ran on 18 virtual machines of 8 cores, three for each of six workloads, with one shard
and `--tolerate-ms 20`. Each machine ran all three builds, in rotating order and at the same rates. The builds were optimized, but
not at link time. The triggers were a pause, twice the rate, and a freeze of all replicas. The rates were chosen by hand, and some were
below the true capacity, so goodput can be over 100%. The hosts were noisy, and we did not record how much time they withheld.

| | The present limiters | Queues alone | Grants |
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

| Of 39 attacks | The present limiters | Queues alone | Grants |
| --- | --: | --: | --: |
| Got the quiet tenant refused for load | 0 | 0 | 0 |
| Kept its p99 above 20 ms | 3 | 30 | 31 |
| Its worst p99 | 28 ms | 654 ms | 650 ms |
| The drill | Passed | Failed | Failed |

Both new designs failed because the attacks filled the shard, and other tenants then got `no_space`. Every node kept within its memory bound.

## What we chose

Grants are the better of the two, since batchers that decide alone cannot be fair. But a twentyfold rise in a quiet tenant's
worst p99 is too much to pay for them, so the present limiters stay until that is mended.

## What is known to be wrong with grants

- **Dear writes.** A replica sizes its rounds in bytes, and nothing measures what a write really costs. Under `numbered-writes`, single
  rounds took 100 to 160 ms. Under `large-writes`, batches took 160 to 230 ms to be logged.
- **The edge.** Nothing limits requests that go nowhere, such as pings, so on shared cores they take time from every other node.
- **Filling a shard.** We think that a flood with no rate overshoots the reports of memory. That is not confirmed.
- **Churning sessions.** The quiet tenant stays slow for about 10 s after that attack ends. The cause is not known.
- **A caller with a full window** can keep the cluster busy without ever making a queue stand. Nothing is then refused, and its own backlog grows.
- A freeze of all replicas for 0.6 s still gets requests refused. A dead shard's last grant never expires.
  Connections of one tenant are no longer kept apart, and reconnecting over TLS is no longer charged.

Three quick cures for the isolation did not help on real processes: starting each tenant slowly, counting a full pipeline as a full
queue, and shedding in small steps. The first was removed again, and the other two were kept.

An independent check recorded 232,860 calls under load, overload and 12 faults, and found no wrong answer. It found that one
report of NaN from a sidecar crippled a shard for good, and that a report could name any number of tenants. Both are now bounded.

## Wrong guesses

- **We trusted the simulator's fairness, and ran the hostile drill last.** The simulator has two tenants, three kinds of flood and
  a core for each node. The drill should have come first.
- We first inferred a resource's capacity from the age of its queue. A replica does not serve in order, so that failed.
- Obeying the quickest node's grant collapsed, because an idle proxy leader has done nothing and so grants nothing. The most generous grant now holds.
- A slow disk makes even an empty queue old, and a smaller grant never cured that. Age now counts only as far as the queue is full.
- Leaving stalls out of the measured pace made a disk that syncs in lumps look several times as quick as it is.
- Cutting every tenant to shorten a queue got the quiet one refused. The cut now falls on those over their share.
- A batcher that refused requests in its sockets spent all its time on that. The excess now waits in the client's session.
- That made every ping slow, and sessions then moved between busy batchers in herds. A session now moves for slowness only once in 5 to 10 s.
- One timer for reads and writes followed the quick reads, and so repeated every write to a slow log.
