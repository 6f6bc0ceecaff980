# Checks without counted versions

A version used to count a file's writes, so one answer or read showed whether any earlier write had been lost or had run twice. It is now a log position. An independent
review read each check that had relied on the count. These verdicts come from reading, except for the load's counters, which were changed and run.

## The load's counters had become weaker

They guarded every other write by the version. That left three holes:

- A guarded write that was acknowledged and lost was overwritten by the unguarded one after it. All files were in step, so a crash that lost the last round was missed half of the time.
- A write of unknown outcome excused any later change, even after it had itself been overwritten.
- An unguarded write that ran twice, and was answered by its second run, passed.

Now each write leaves its number in the file, the file is read before each guarded write, and a doubt excuses only its own write, once. That closes the first two, at the cost of one read for two writes.
The third remains for the single write, since no attribute adds up. But half of the files are guarded in every round, and a guarded write shows that fault.
Guarding every write would miss a second run that follows the answered one. Counting in the change feed would be exact, but this load exists to get the log trimmed while nodes are down, which a watch may not survive.

## What is no longer caught

| Check | What passes now | What still catches it |
| --- | --- | --- |
| The load's counters | An unguarded write that is answered by its second run | The guarded half of the same round; the simulator, which sees every run |
| The judge of histories | The same for an unguarded `set_attr`, and one that is lost and wholly overwritten, if no read or guard falls between. Its test of retries needed such a read added | The counters and the simulator. Creates, deletes and renames are judged as before |
| The outside check's registers | The same two, and a guard that passes over a version that nobody saw | `check_changes` finds the repeat or the gap in the feed, in watched volumes. Nothing else there finds the guard; the reference model does |
| The outside check's `check_once` | A `set_attr` that is answered by its second run | `check_counters`, in watched volumes; `check_tally`, which is guarded; the session's other writes |
| `identities` in `interface.py` | A first attempt that runs twice | The Go and Python tests, which count in the feed |
| The benchmark's registers | Two values for one version, if a later version has taken the place. That is now chance, 1 in 251 for each write, where 256 versions were sure | The judge of histories |

The outside check watches every volume, except in layouts with a flood, a greedy tenant or aimed faults, where it watches two.

## As strict as before

- The reference model, the one-tree oracle and the simulator's oracles predict the exact version from the log, and count runs directly.
- The Go and Python tests count runs in the feed, or compare with the version of the first run.
- The outside check's tally, and the benchmark's sequences, guard each write by the last one's version.
- The tests of the commands, the pipe and the gateway compare with the ID or with an earlier answer. Two ask only that a version is above the last token; the metadata tests check its exact value.
- The changes to `leases`, `shapes`, `out_of_memory`, `like_linux` and `import` follow the new behaviour. `forged` runs its overflow in format 3, the only one that adds to a version.
  `service` no longer compares the bytes of an answer that holds an entry of format 3, which has no bearing on these promises.

No fault case reads a file's version. A search found no unchanged test that infers a count from one. The gateway's fuzz seed with `if_version: 1` now only reaches the mismatch.
