# Charging tenants at the edge

Tenants' accounts and rates were replaced by [One design for flow control](one-flow-control.md).

[A later entry](heavy-or-flooding.md) has latencies from a quiet machine.

## The problem

An independent review sent an acceptor 8 MiB of membership requests, with a certificate for one volume. The acceptor
grew from 23 MiB to 4.3 GiB. That was one case of four general faults:

- A round was bounded in bytes read, and not in work. A frame of 1 MiB holds 500,000 requests, and was served without a break.
- An answer cost its asker nothing. Two bytes bought a kilobyte.
- Every share was per connection, so a tenant multiplied its share by opening more.
- Admission control began at a queue of 50 ms, which is many times a quiet tenant's usual latency.

**How it was missed.** Every overload test flooded reads or writes, which pass through admission control. The requests that a
node answers by itself were thought of as rare, and nothing sent them in bulk. The fuzzers looked for panics and not
for cost. No test had two certificates under load, so "client" and "tenant" were never told apart.

## The options

| Option | For | Against |
| --- | --- | --- |
| A limit for each kind of request | Small changes | The next kind of request is free again. Empty frames and one-byte TLS records are not requests at all |
| Charge measured thread time | No price list | A thread that is descheduled in a quiet tenant's turn puts that tenant in debt. It cannot see work on other nodes, and cannot be simulated |
| Bound each tenant's bytes in flight | Reacts within a round trip | A batcher never sees answers, which go through an unbatcher. It would need a new message for each batch |
| Refuse whatever is over the rate | Simple | A refusal is an answer, and costs as much as a ping. Every short burst becomes an error |
| **One account for each tenant, a price list, and not reading a tenant in debt** | Covers every byte. Waiting costs the node nothing | Prices are estimates, so the rate has to adapt |

The accounts are in `protocol/src/tenants`, where scripts can drive them. The endpoint only takes turns and enforces them.

**Who else is active** must be known across the cluster, because the quiet tenant may use another batcher. Batchers have no
links to each other, and adding them would make links grow as a square. So each reports two names to the leader nodes
four times a second, and hears two back. That is enough to answer "is there anybody but this tenant?".

**The rate** falls by half in a window in which the tenant's paths had a queue, and rises by a sixteenth otherwise. Doubling
at the start, as TCP does, was left out: news of a queue is 25 ms old, so one doubling too many makes a queue of 25 ms.

## What went wrong on the way

The first two were found by scripts. The others were found by offering an honest load beside a tenant that read 20 times a second.

1. Every tenant renews its sessions, and a renewal goes to every shard. So a queue at one shard slowed the tenants of all
   others. A tenant now answers for all shards only if such records are over a quarter of its work.
2. The log's latency was compared with its idle minimum. But proxy leaders pause between batches under any steady load, so
   the log always seemed to have a queue. Twice the minimum now counts as none.
3. **One bucket collapsed.** A tenant far over its rate had long socket queues, so all of its requests were refused, and the
   refusals used up the rate. Of 400,000 requests a second, **35** got through. We had expected refusals to be cheap enough
   to drain the socket, and they were only about five times cheaper than requests. Reading and refusing now have a bucket
   of their own, and the floor is a tenth of a core and not 4%. Two runs then gave 127,000 and 231,000.
4. A fixed limit of 1 ms is wrong where a round trip takes longer than that. On a starved machine it held a tenant at its
   floor, and helped nobody. With a limit of at least four round trips, side by side with the fixed limit: 293,000 against
   127,000 of 400,000, and 93,000 against 39,000 of 100,000.

## Two things found by reading

- `Attach` may name any node as the unbatcher. A tenant could have replicas send its answers to an acceptor or the leader, or
  queue them for node IDs that it invented. Now the node must be a batcher or an unbatcher. It may also name any connection,
  but that is safe: connection IDs are 64 random bits, and only their owners are told them.
- An order was decoded before it was denied, and a membership decodes to many times its size. Now only its tag is read.

## The gateway

Its limits multiplied: 2,500 connections, of 1,024 calls, of 1 MiB. Lower limits would have hurt honest callers long before
their product was small. So each name has one budget of bytes, and a call reserves from it as its request arrives and
while its response is unread. Reserving for the largest response in advance was rejected, since it allows only a few
hundred lists or watches at once.

## Figures

All were taken on 32 cores that other work was overloading, with a load average between 35 and 100. Memory and
processor time can be trusted. Latencies show only large differences.

`gridlog drill hostile-tenant --seconds 2`, before and after, running at the same time:

| Attack | Quiet write p99 before: calm, attacked | After | Node nearest to its bound, before | After |
| --- | --- | --- | --: | --: |
| membership | 11, 10,001 ms | 13, 39 ms | 1,442 MiB | 52 MiB |
| hello | 55, 4,899 ms | 18, 53 ms | 816 MiB | 56 MiB |
| unfinished-frames | 12, 40 ms | 8, 32 ms | 511 MiB | 113 MiB |
| stats | 16, 146 ms | 15, 26 ms | 481 MiB | 112 MiB |
| writes | 17, 262 ms | 37, 47 ms | 410 MiB | 137 MiB |
| large-writes | 18, 1,090 ms | 23, 21 ms | 271 MiB | 67 MiB |
| cross-volume | 42, 245 ms | 13, 28 ms | 274 MiB | 69 MiB |

In that run 6 of the 23 attacks still made the p99 of reads or writes more than three times longer, and in a second run 13 did.
[A quiet machine](heavy-or-flooding.md#figures) later showed that this was not just noise: 13 or 14 of 24 did so there.

A connection with the largest TLS record half received took 37,770 bytes, over 4,000 connections. We had guessed 32 KiB,
and now state 48.

The ordinary path, in nanoseconds of processor time for each operation, at 400,000 a second, with both programs running
at once. These are from before the second bucket was added.

| | Batchers, before | After | All nodes, before | After |
| --- | --: | --: | --: | --: |
| Without TLS | 631, 553 | 637, 559 | 5,221, 4,672 | 5,138, 4,684 |
| With TLS | 740, 683 | 761, 704 | 5,483, 4,604 | 5,416, 4,640 |

## What is left

- TLS handshakes are charged only afterwards. They are bounded in each round, and not in total.
- The prices are estimates, and the constants of the control loop have not been tuned on a real network.
- The simulator keeps the accounts, but serves a tenant in debt at once.
- A gateway shares its memory between names, but not its processor.
