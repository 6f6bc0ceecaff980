# Bounding the results and sessions that a tenant holds

## The problem

An independent review found two ways for one tenant to hurt all the others.

- **Stored results.** A session may keep 16,384 results in a partition, and nothing limited the number
  of sessions or partitions. With 2,000 sessions whose floors never rose, replicas reached 1,174 MiB
  under a limit of 64 MiB and reported 177 KB.
- **The session table.** A session lasted 90 s whether or not its client had exited. 8,000 short-lived
  clients a second filled the 262,144 entries in 33 s.

## How they were missed

The size of a window was written as "one result a client, which is what most have". That was true of
every workload that we ran, since all of them used our own client, which raises its floor. Each
structure had a bound and a test, but nobody multiplied the bounds. The full table was known, and was
written in the guarantees as a limit of fairness. We had thought of it as an attack, and had not seen
that honest shell scripts would do it. The simulator had a few clients, and none of them ever left.

## Results: who decides?

A refusal by a replica must be the same on every replica, with any number of shards and lanes. But a
tenant's results are spread over partitions that know nothing of each other, and replicas sweep them
at different times.

| Option | Why not, or why |
| --- | --- |
| A limit for each partition | One volume will soon span thousands of partitions, and the limits multiply |
| A limit on `seq - floor` in the session | The same number can be used in every partition. Honest clients would also stall, since a session's floor is logged only once a second |
| Exact accounting, with sweeps at fixed log times | A lane cannot add up other lanes' or shards' partitions without placement showing. A partition that is restored or moved would need the sessions of the past |
| Replicas log "restrict this tenant" | It is deterministic, and it was the first design. But a batch may be logged twice, so a write that a replica refuses may still run, and the client must report `unknown`. Refused writes would still fill the log. The record would also need a lease, and each lapse would let the tenant take more |
| End the tenant's sessions | It bounds memory tightly, but turns honest writes into `session_expired` |
| **Replicas name the tenant in their pongs, and batchers refuse** | Chosen. The write never reaches the log, so the refusal is definite and no result depends on a measurement. It is the path that backpressure already takes |

The share is a *dynamic threshold*, as in the shared buffers of network switches: a tenant may hold as
much as is left free of a pool, which is a quarter of the memory limit. What a tenant holds beyond its
share is not counted against the others.

**The price is an overshoot.** Writes that are already on their way when the replica measures still
run. Admission control bounds those by time, not by bytes.

### The oldest write

A client cannot raise its floor until its oldest write is done, so refusing that write could hold its
results until it gave up. But "the oldest always runs" is a hole too: a session can call the same
number its oldest in each of 65,536 partitions. So the batcher logs a `Reserve` record ahead of such a
write. Every shard sees it. It raises the session's floor, which frees everything older, and ties the
write to one partition. A session then has at most one result that came in this way.

Two things in the clients had to change for that. A retry carried the floor of its first attempt, so a
write never showed that it had become the oldest. And the gateway's callers sent no floor, so each of
their sessions kept 1,024 results for as long as it lived.

A retry that goes to *another* partition after a reservation is refused with `Again` until the client
gives it up. Today a command's partition never changes. That must be looked at again when it can.

## Sessions

- **Closing** is a logged record. IDs are log positions and are never used again, so a late duplicate
  finds no session and cannot run. The queue of expiry times had to allow removal: otherwise each
  closed session would have left an entry there for 90 s.
- **Shares** use the same dynamic threshold. We first thought of letting a tenant hold four times what
  is free, but then each greedy tenant leaves a fifth, and eight of them empty a table of 262,144. With
  a factor of one, and a sixteenth kept for tenants with fewer than 8 sessions, the test's 30 greedy
  tenants all find room in a table of 4,096.
- **The size** is 655,360, so that one tenant can open more than the whole of the old table. A backup of
  release 0.1 is replayed by today's code, and must not be refused a session that it once got.
- **Small replicas.** Every lane has a copy of the table. Refusing at the batcher would not do here: an
  open is a few bytes in the log and up to 192 on each lane, so the overshoot could be the whole table.
  A setting would be one more thing to keep in step with the memory limit. So each replica logs how
  many sessions it has room for, and the least is the limit.
- **Lost opens.** If an open is logged twice, or its answer is lost, nobody can close the spare session.
  The library's own sessions therefore last 15 s until they are first used. `open_session` at first gave
  the whole TTL at once, until [spares filled a tenant's share](bugs-found-by-simulation.md#spare-sessions).
  It now opens a provisional session too, and confirms the one that it is told of.

## Measured

With a memory limit of 64 MiB and two lanes, on a 32-core machine whose load average was over 50:

| | |
| --- | --- |
| The review's attack on results | Stopped in its 16th session. Replicas report 8.0 MiB and peak at 55 MiB resident, also after a restart. Another tenant's create succeeds |
| 1 to 8 connections that send without waiting | At most 8.9 MiB of results, against a share of 8 MiB. An idle machine takes more writes before it pushes back, and was not measured |
| 200 clients that each open, write and close every 25 ms | 293,877 sessions in 40 s, none refused, in a table of 21,845 |

A thirtieth of 30,000 frontends, writing 30 times a second each to scattered partitions through a stall
of one second, peaked at 7 MiB in a lane's test. That is 211 MiB for all of them, against a share of
717 MiB on a machine with 8 GiB.

The `throughput` example took 18.1, 19.9 and 18.3 s of user CPU before, and 15.4, 17.0 and 18.6 s
after, in alternating runs. The cost is below that noise.

## What failed

Letting the simulator's clients close their sessions in every run broke a script that relies on a large
checkpoint, and would have let another reach `session_expired` without any session expiring. The
scripts keep their old workload, and only the random runs and a new script close sessions early.
