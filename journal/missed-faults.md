# Thirteen faults that our own checks missed

Release 0.1.0 (`06ad6d2`) had passed a million simulator seeds, a model checker, chaos runs and a black-box check.
Independent reviewers then found thirteen faults in it. This page says how each was missed and
what checks it now. The linked entries describe the fixes.

| Fault | How it was missed | What checks it now |
| --- | --- | --- |
| [Editing the session TTL lost acknowledged writes](settings-in-the-log.md) | We knew that replicas must agree on the value, but did not see a replay as one more replica. The simulator gave all nodes one set of settings | The simulator draws new settings at every start. A replica compares a replay with the state hashes that it recorded |
| [One state machine read another's data](naming-the-state-machine.md) | No test ran a third machine as real processes. A machine must accept any bytes, which hides the mistake | A custom machine is backed up and restored on real processes |
| [A newline in a name forged imported entries](importing-hostile-names.md) | Every test wrote its listing by hand | The test runs the `find` command from `--help` on a hostile tree |
| [The Go client was in doubt about a write that it never sent](unsent-requests.md) | We tested only that a doubtful write is never called definite | Both clients are tested in both directions |
| [Membership requests took an acceptor to 4.3 GiB](charging-tenants.md) | Overload tests sent only reads and writes. Fuzzers looked for panics and not for cost | [The hostile-tenant drill](hostile-tenant-drill.md) |
| [Stored results escaped the memory limit](what-tenants-hold.md) | Every test used our own client, which collects its results. Each structure had a bound, and nobody multiplied the bounds | The drill, and tests of the reported size |
| [Feed questions stalled a shard](read-budget.md) | The budget was written for the one attack that we had seen, and tested with only that | The drill, and tests that count a round's work |
| [Short-lived clients filled the session table](what-tenants-hold.md) | We had documented it as an attack, and not seen that honest clients do the same | The simulator's clients close sessions and run out of them. The `short-lived-clients` workload |
| [`up --base-port` could not resume](claiming-ports.md) | No test resumed such a cluster | Fourteen base ports, with two clusters side by side |
| [Small timeouts starved checkpoints](timers.md) | The simulator steps the replica itself and never ran its threads' loop. No test changed `patience_ms` | [A checker of thread schedules](thread-schedules.md), and tests over a range of timeouts |
| [A late report left an empty shard full](out-of-memory.md) | The simulator asked only that replicas agree on a refusal, and they did | Tests of late, repeated and reordered reports |
| [Two racing commands brought a drained shard back](changes-at-most-once.md) | The simulator and the chaos runner made their own proposals, one at a time, and not through the commands' code | That code has no I/O now, and is raced in a deterministic test |
| [A wiped member was formatted again](formatting-twice.md) | The documents forbade it, and every check obeyed them | The simulator formats disks a second time |

## What they have in common

- **Our checks varied the faults, and held the rest still.** They lost disks and cut links in millions of orders, always
  with default settings, our own client, one tenant and an operator who obeyed the manual. Most of the thirteen need no
  failed node at all.
- **Agreement is not correctness.** Replicas agreed on the lost writes, and agreed on the false refusals. A check that
  only compares replicas passes when they are all wrong.
- **A limit that we wrote down stopped being tested.** The full session table and the second format were both in the
  documents. So was the [revival of a past grid](reviving-a-grid.md), and the simulator's exclusion for it hid a real bug.

## The fixes had faults too

We had each set of fixes attacked by reviewers who had not written it, and then had their fixes attacked in turn.
[Bugs found by review](bugs-found-by-review.md) has the findings. There have been four rounds, and each found something, the
last of them one fault. Two lessons came from that:

- Many of the findings were caused by a fix. A new limit is a new way to refuse an honest client, and a new check is a new
  way to stop a healthy replica. Each needs a test from the honest side as well.
- Several tests were loosened to make room for a fix, and two of them had been showing a real fault. We learned that only
  because every changed test was judged by somebody else.

## What the fixes cost

Charging every request adds work to the ordinary path. These runs alternate `06ad6d2` with the mended code on one 32-core
virtual machine, without TLS, using `scripts/figures.sh hold WORKLOAD SECONDS RATE`. CPU time includes the load generator.
`rename-heavy` and `read-heavy` ran on 2 million files, and `larchmont` on 20 million. No answer was wrong.

| Load | Code | CPU for an operation, µs | p99 of writes/reads, ms | Refused |
| --- | --- | --- | --- | --- |
| `larchmont`, 2.0 million/s, 6 s | `06ad6d2` | 10.4, 10.5, 10.1 | 8/6, 8/6, 11/7 | 0 |
| | `9f82f11` | 10.6, 10.5, 10.5 | 9/6, 8/6, 10/7 | 0 |
| `larchmont`, 2.8 million/s, 6 s | `06ad6d2` | 8.1, 8.1, 8.0 | 13/11, 15/12, 17/13 | 0 |
| | `9f82f11` | 8.3, 8.1, 8.2 | 19/20, 20/17, 19/19 | 9,470, 0, 0 |
| The same for 8 s, on another machine | `06ad6d2` | 8.3, 8.1, 7.9, 8.0, 8.1 | over 1% refused, 32/40, 14/12, 14/14, 12/10 | 561,802, 0, 0, 0, 0 |
| | `a6e641b` | 8.0, 8.2, 8.0, 8.1, 8.2 | 23/21, 40/60, 15/13, 13/12, 14/12 | 0, 691, 0, 0, 0 |
| `rename-heavy`, 300,000/s, 4 s | `06ad6d2` | 52.5, 53.1, 53.1 | 6/4, 6/5, 6/5 | 0 |
| | `9f82f11` | 54.4, 54.0, 53.9 | 7/6, 7/5, 7/5 | 0 |
| `read-heavy`, 3.0 million/s, 4 s | `06ad6d2` | 6.9, 7.0, 6.8 | 8/9, 7/9, 9/10 | 0 |
| | `9f82f11` | 6.9, 6.4, 7.0 | 9/12, 10/9, 9/13 | 0 |

The fixes cost up to 2% more CPU at the median, and near the machine's limit that shows in the tail. At 2.8 million a second the old
code held a p99 of 20 ms in 6 of 8 runs, and the new code in 4 of 8. The host matters more than the code: in a whole run,
the machine's cores waited for the host's for between 0.2 and 34 s in all, and every run that waited under 1.5 s held.

`d0b4a46` adds the last defences, and was measured in the same way on a third machine, whose cores waited 6 to 20 s in each run:

| Load | Code | CPU for an operation, µs | p99 of writes/reads, ms | Refused |
| --- | --- | --- | --- | --- |
| `larchmont`, 2.0 million/s, 6 s | `06ad6d2` | 10.1, 10.4, 10.5, 10.7 | 15/10, 13/10, 11/8, 10/7 | 0 |
| | `d0b4a46` | 10.6, 10.6, 10.8, 10.8 | 12/9, 12/9, 13/11, 13/9 | 0 |
| `larchmont`, 2.8 million/s, 6 s | `06ad6d2` | 8.1, 8.3, 8.4, 8.2 | 26/36, 26/27, 29/31, 27/28 | 0 |
| | `d0b4a46` | 8.4, 8.4, 8.5, 8.4 | 38/56, 32/46, 33/57, 30/34 | 35, 0, 6,671, 15,341 |

Here neither held 2.8 million, but **the new code was worse in every pair**, and refused requests where the old refused none.
We have not found out which limit refused them. The [read budget](read-budget.md) can: it defers a lone tenant's reads without
telling batchers, and refuses them if they wait too long. Giving up [huge pages](what-a-quiet-tenant-waits-for.md) in nodes
without a replica may account for some of the CPU.
