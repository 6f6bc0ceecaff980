# Making tests strict again

**The problem.** A reading of release 0.4.0 named tests that had been weakened, and failures that nobody had explained. The README also gained dozens of open bugs, whose cases had to show them without failing the gate by chance.
All runs here had four cores of a machine whose load was 80 to 230.

## Weakened tests

| Test | What it missed | Now |
| --- | --- | --- |
| The simulator's oracle of changes | It excused any raise of the format by one | Only the raise to the oldest served format needs no order. With the planted bug `format-is-raised-unasked`, 73 of the rolling world's 100 seeds fail |
| `long-log-uses-up-an-acceptors-files` | Its 1.3 GB of one letter packed to a quarter | It writes noise, and its set-up fails unless the log has that size. With the planted bug `segments-stay-open` it failed 3 of 3 runs, where the former case failed none |
| Both `failed-sync-is-forgotten` cases | Their writes must span several pages, and had shrunk likewise | Their names are noise. With `last-save-not-copied` and `votes-trust-the-cache` they failed 6 of 6 runs, where the former cases failed 3 |
| `restarted-acceptor-passes-its-memory-bound`, `wide-transactions` | A quarter of their bytes reached the log | They send noise. Their bugs were not planted |
| Every case with a `Load` | A load that was ready late got eight attempts, however late | Over 10 s late is a failure |
| The light tenant beside a busy planner | Its load had been halved when it failed | The first load is an expected failure |
| The outside check of servers | It waits for a shrunk grid to grow | `shrunk-grid-stops-with-a-quorum-alive` shows what it avoids |
| The outside check | CI ran only its unit tests | CI runs `lifecycle`, and 30 s of one layout under kills, pauses and cuts. That passed 5 of 5 runs, in about 80 s |

The short outside check does not judge the 2 s of a recovery. Its first trial, with that bound and all the faults, missed it once in eight faults on crowded cores. The fault suite judges those times on cores of their own.
Later, 100 s of all 15 kinds of fault kept every promise, that bound too, in 80,801 calls. `interface` met all its expectations, but takes three minutes of processor time and stays out of CI.

**A dry run does not show that a planted bug compiles.** `votes-trust-the-cache` still fitted its file, which had lost an import that the edit needs. Others may be as stale.

**Not done.** The planner's tests still follow its counts of pieces, and the world of reverts is as narrow. The simulator has no oracle for scans or revivals. The heavy outside check still watches two volumes, and `UNREVOKED=1` sends no forgery.
`refused-deletes-stall-a-lane` and `renewed-intermediate-strands-a-sidecars-client` have not met their bugs since they moved into memory. The second passes on 0.2.0 and 0.3.0, so only a planted bug can show that.

## Tests that had failed once

Repeating a test had explained none of these, so we gave each the conditions of a crowded machine on purpose.

| Test | Trial | Result |
| --- | --- | --- |
| The set-up of `waiting-txn-starves` | 30 ms added to every sync | **It fails.** Its workers take turns at one lock, so its wait for 500 answers in 10 s was a demand on the shared disk. It now waits 10 s for each 50. It then passed with those syncs, passed 20 of 20 without, and failed 6 of 7 on 0.2.0, which has its bug |
| The set-up of `short-lease` | 100 and 400 ms added to every sync | It passes, so a slow disk is not the cause. [The earlier guess](the-gate.md#chance-in-the-tests) stands |
| `a_planned_stop_answers_the_calls_that_it_has_begun` | Up to three freezes a run, of 0.05 to 7 s, of the test, the gateway, one node or all | 61 of 61 passed. When it failed, a stopping gateway closed sockets that had unread bytes, which resets them and can lose the last answers. It has lingered since. That fits, but is a guess |
| `a_large_directory_is_renamed_between_partitions_to_a_very_deep_path` | The same | 20 of 20 passed. By the code, the planner would undo its set-up if 5 s passed between the split and the first transfer. We did not see that, and left the test alone |

With the slow syncs, one of the workers' 526 transactions ended as `unknown` after 10 s. That was not traced.
The set-up of `log-takes-a-large-snapshots-room`, and the failures at the peak, were not looked at.

## The cases of open bugs

Each that CI runs showed its bug at the first attempt in at least 5 runs of 5. Their controls passed, except three that were not run: those of `dead-shard-stops-all-writes` in its last form, `collector-never-reaches-the-last-partitions` and `lease-is-not-found-beside-a-dead-shard`.

`replica-move-stops-two-servers` had shown in only 4 of 5, since about one move in seven loses its race. Slowing the other server's syncs by 50 ms raised that only to 4 in 13, and was dropped.
It now makes up to 40 moves in place of 12, and goes on after one that is refused. The latest move that it needed was the 23rd.

Seven cases that were meant for eight cores run in CI, since what they show is a count of round trips or of bytes, and not a lack of processor time. These stay out:

| Case | One run on four cores | Why it stays out |
| --- | --- | --- |
| `dead-sidecars-swamp-the-batchers` | It showed, in 25 s | Its set-up measured 22 ms against a bound of 25 |
| `full-log-refuses-reads` | It showed, in 54 s | Only 29 of 2,800 reads were slow |
| `rebalance-plans-for-minutes`, `full-quota-shuts-its-tenant-out` | They showed, in 78 and 65 s | Their verdicts depend on the processor's speed |
| `slow-disks-set-no-write-limit`, `slow-backup-lapses-its-source`, `long-log-passes-an-acceptors-bound` | They showed, in 134, 187 and 400 s | Their length |
| `rebuild-stops-three-servers` | It showed only at its third attempt | It is not dependable |
| `overload-leaves-a-harmful-cut`, `absent-replicas-limit-is-ignored` | Not run | They need six cores, and 16 GB |
