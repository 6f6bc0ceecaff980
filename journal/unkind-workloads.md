# Workloads that a split namespace will find hard

[The load generator](load-generator.md) got exact answers from one rule: a run moves and deletes only
what it made. That made it kind. A renamed directory held one file and nobody else was using it, no
quota was reached, every lease was released, names were random, the hot set stood still, and no request
depended on another. A volume that is spread over partitions is slow, or wrong, in just those cases, so
the figures would have flattered it.

We kept three conditions. Generators on different machines do not talk to each other. A run may be
killed at any moment, and the next one uses the same load. And the existing workloads must not change.

## How a kind of traffic is written

| Option | |
| --- | --- |
| More verbs and flags in the mix | Changes the random draws and the hot path of `larchmont` |
| A state machine for each kind, with an enum of its steps | No allocation. But a quota fill has seven phases and concurrent writers, and its checks would be scattered over them |
| A tokio task for each script, on the real client | Simple, but it needs sockets and a clock, so a faulty service cannot be put behind it in a unit test |
| **Async functions that the traffic polls itself** | A script reads from top to bottom, with each check beside its request. It has no sockets and no clock. It costs a few allocations a request |

We chose the last. Only the first was ruled out by a requirement; we did not build or time the others.
A workload without scenarios runs the old traffic type, for which the new hooks are constant functions.

The offered rate still counts operations. Each scenario states how many requests a script sends on
average, and scripts start at its share of the rate divided by that. The alternative was to let each
later step use up an arrival. That gives the exact rate, but a slow cluster would then shape when
sequences start, which is a closed loop.

## Renaming what others are using

| Option | |
| --- | --- |
| One generator owns each directory, and only it renames | The others cannot tell a right `not_found` from a wrong one, and a killed owner loses the directory's place |
| The directory alternates between two names | Missing at both is a legal pair of answers, so nothing can be checked |
| Renames by a timetable on the wall clock | The checks would depend on clocks, and on the renames being on time |
| **The name is a counter, and the parent alternates** | Paths are never reused, so knowledge only grows |

With a counter, `not_found` at generation 7 is a claim that can be checked: the directory must then be
found at 8 or later. A new run starts by believing in generation 0, and is corrected in the same way as
after any rename, so there is no recovery code. The parent alternates because a rename within one
directory would move no usage and, later, cross no partitions.

Finding the directory takes a list of each parent, and the two are not atomic. A searcher that
alternated could stay in step with a renamer and miss for ever. So it picks a parent at random, and calls
the directory lost after 64 misses.

Imports are idempotent only while nothing moves: a piece repeated after the first rename would create
generation 0 again. So the directories are loaded under another name and renamed into place at the end.

Requests below them never change a size, and the files they create are empty. The bytes in use are
therefore known exactly, whatever earlier runs left behind.

## Quotas

A quota that all generators shared could be checked only from above, since none knows what the others
sent. So each script fills a quota of its own, with writers on different connections, and knows every
create. The price is that the racing writers are all on one machine.

We first wrote a check that the files accepted equal the limit once all writers have stopped. While
listing a bug for each check, we found that none could reach it. The last refusal has no outstanding
creates to excuse it, so the check on each refusal already implies it. It was removed.

## Leases that never expire

"Never early" is a comparison with the generator's clock. "It expires" has no deadline, since a failover
may lengthen a lease. But log time runs while writes are answered. So an overdue lease is probed with
writes, 100 ms apart, and is wrong after 100 of them have been answered.

## What was measured

The machine had about twice as many runnable processes as cores, so there are no figures of speed here.

- A test pins a hash of 20,000 requests of each of seven established workloads. The hashes were taken
  before this work, and have not changed.
- The old and the new generator ran `larchmont` at the same time against one cluster, at 200,000
  operations a second each, six times. They used 1.49 and 1.48 µs an operation on average. Single pairs
  differed by -10% to +4%, so a change of a few percent would not have shown.
- Each of the eight examples ran at 20,000 a second, in one volume and in 1,000. The achieved rate was
  within about 2% of that, except for `full-quotas`, whose scripts are 455 requests each: it was 4% over once.
- `unkind` also ran from two generators while the leader was killed, and at over five times what the
  cluster and the generator could carry. No run gave a wrong answer.
- Thirty-three cases each plant a bug in the service and expect a particular complaint. All get it.
