# Thirteen faults that our own checks missed

Release 0.1.0 (`06ad6d2`) had passed a million simulator seeds, a model checker, chaos runs and a black-box check.
Independent reviewers then found thirteen faults in it. None was in consensus. This page says how each was missed and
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
  with default settings, our own client, one tenant and an operator who obeyed the manual. Eleven of the thirteen need no
  failed node at all.
- **Agreement is not correctness.** Replicas agreed on the lost writes, and agreed on the false refusals. A check that
  only compares replicas passes when they are all wrong.
- **A limit that we wrote down stopped being tested.** The full session table and the second format were both in the
  documents. So was the [revival of a past grid](reviving-a-grid.md), and the simulator's exclusion for it hid a real bug.

## The fixes had faults too

We had each set of fixes attacked by reviewers who had not written it, and then had their fixes attacked in turn.
[Bugs found by review](bugs-found-by-review.md) has the findings. Two lessons came from that:

- Many of the findings were caused by a fix. A new limit is a new way to refuse an honest client, and a new check is a new
  way to stop a healthy replica. Each now has a test from the honest side as well.
- Twice, a test was loosened to make room for a fix, and each time the test had been right. Having every changed test
  judged by somebody else found both.
