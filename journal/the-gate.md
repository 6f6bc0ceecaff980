# The gate

**The problem.** `.ci/run` took 23 to 27 minutes on 32 cores, did not time its steps, and had twice refused good work for one fault case. The aim was 15 minutes, with no test weakened.
[CONTRIBUTING.md](../CONTRIBUTING.md) describes the result.

All figures here come from a machine of 32 cores that other builds kept at a load of 50 to 170. So processor times can be trusted, and times on the clock are too long.

## Where the time went

**Running the tests.** `cargo test --workspace` ran 63 programs one after another. That took 1,223 s and 5,075 s of processor time, so it used about four cores.

| Program | Clock, s | Processor, s |
| --- | --: | --: |
| The simulator's `seeds` | 151 | 1,252 |
| `slow` | 144 | 314 |
| `service` | 142 | 810 |
| `census` | 87 | 84 |
| `tree` | 48 | 295 |
| `lasting` | 42 | 208 |
| The model checker | 80 | 205 |
| The planner's scripts | 69 | 172 |
| The five programs with real processes, in `crates/cli/tests` | 198 | Not measured |

The Go and Python clients' tests then took two minutes each, mostly waiting.

**Compiling the tests.** Our own crates took 4,060 s of processor time, without incremental builds. The first guess was that linking 63 programs of up to 180 MB was the cost. That was wrong: each of the simulator's six
test programs takes 2 to 4 s to compile and link. The cost is in optimizing a few large crates: `gridlog` 360 s, the test program `data` 305 s, the simulator 282 s, and the simulator again for its five unit tests, 257 s.

**The fault suite.** By the times in `cases.toml`, its cases need 462 s of all 32 cores. A simulation of the runner's schedule gives 470 s, so a better order has nothing to gain.

## What was done

| Change | What it gains by itself |
| --- | --- |
| The release program, the tests, clippy and the installs run at once | Each build ends in a chain of a few crates, which leaves most cores idle. Not measured alone |
| `.ci/monitoring` uses the program that the tests built | 40 units are not compiled again with other features |
| Groups of eight cores share out the test programs, the clients' tests and the demo | Up to four times, on the longest part |
| The three sweeps in `slow` run on all cores | 87 s on four cores, where it took 144 s on 32. Its 290 s of processor time are the limit now |

The demo's `cargo run --release` compiles nothing, since its 440 units are those of the release build.

We estimated 18 minutes, with eight for the fault suite. That was wrong, since most cases end sooner than `cases.toml` says. From a fresh clone of `b9bdca5d`, on 32 quiet cores, the whole gate took 15 minutes and 23 seconds:

| Stage | Seconds | Its longest step |
| --- | --: | --- |
| `check` | 7 | |
| `build` | 268 | Compiling the tests, which takes 5,189 s of processor time |
| `test` | 365 | The four groups' `cargo test`, 258 to 305 s each, after the clients' tests |
| `faults` | 283 | 182 runs |

The machine already had Debian's packages and the downloaded crates. The stages cannot overlap without putting tests that have deadlines beside a compiler or the simulator.
A run of the fault suite beside other builds, at a load of 200, failed three cases that judge a rate: `reconnect-storm-never-ends`, `slowest-syncs-refuse-writes` and the set-up of `stalls-pass-the-memory-bound`. Those need cores of their own.

A trial on two groups of four cores ran the clients' tests, the monitoring checks, the demo and the first 42 test programs, among them all five with real processes. None failed, and none ran twice.

### Sharing out the test programs

| Option | Verdict |
| --- | --- |
| cargo-nextest | It is another tool to install, and is not the command in the README. It also gives each test a process, which defeats the locks by which `faults` and `replica` take turns |
| Merge the test programs of each crate | Tests would overlap only within a crate, and linking was not the cost |
| Run the tests beside the fault suite, on a quarter of the cores | The simulator alone needs six minutes of eight cores, the other programs would still run in turn, and the fault suite would take a third longer |
| Run several programs at once on all the cores | The simulator would starve the tests that have real processes and deadlines |
| Give each group of cores its own `cargo test --workspace`, with a runner that skips the programs that another group has claimed | Chosen. Cargo still picks the programs and their environment, so a new one cannot be missed. Each sees what looks like a machine of eight cores, and shares only the disk |

The cost is that each group compiles and runs the documentation's examples, which takes about 10 s of processor time.

Two traps of the shell have tests in `.ci/gate_test.py`. Background jobs ignore SIGINT, and their children inherit that. And `jobs -p` can leave out a job that has already ended, so the first version passed when a group died between two steps.

### The disk

The test programs take 4.4 GB, and most of that is line tables. With its debug sections compressed, `seeds` shrank from 181 to 52 MB, and without them to 21 MB. Neither is in use: the linker's flag
makes every checkout compile everything again, and backtraces need the tables. CI does turn off incremental builds.

## At release 0.2.0: the aim is missed

The gate takes 21 minutes in CI. The tests have grown since the figures above. One run on 32 cores, with everything already compiled, took:

| Stage | Seconds | Processor time, s | Cores in use |
| --- | --: | --: | --: |
| `check` | 9 | 4 | |
| `test` | 596 | 7,349 | 12 |
| `faults` | 332 | 3,832 | 12 |

That is 15.6 minutes before any compiling, which takes the other five. The longest test programs, each on eight cores, were `seeds` with 242 s, `faults` with 173, the Python client's with 166,
`service` with 160, the Go client's with 117, `data` with 113, the model checker with 109 and `census` with 104.

The four groups were busy for 91% of the stage, so a better order would gain under a minute. Even with all 32 cores full the stage would take 230 s, and the gate about 15 minutes. The tests with real processes
cannot fill their cores, because they have deadlines.

| Option | Verdict |
| --- | --- |
| Eight groups of four cores | The tests with deadlines would have half the cores, and twice as many neighbours on the disk |
| The fault suite beside the tests | Cases that judge a rate have failed on a busy machine |
| Fewer seeds or cases | Weaker tests |
| The programs that read no clock, all at once on all cores, and then the rest in groups | Not tried. By calculation it gains about two minutes. Several sweeps of 32 threads each would then share the memory, and their peak has not been measured |

## Chance in the tests

- [The plain leader's case](bugs/plain-leader-keeps-a-bad-link.md) failed in 2 of 8 runs, because its fault often began late. That was by far the largest risk found.
- Eight cases that judge a rate or a wait no longer share their cores. That adds about 30 s to the suite, by calculation.
- Cases that use `random` print their seed. Six others take names from `os.urandom`, and still have no seed.
- **Races to place a fault were left alone.** `stalled-log-is-named`, `undecided-change-has-old-addresses` and both `failed-sync-is-forgotten` cases missed their fault in none of 50 runs on the busy machine, and it takes three misses in a row to fail.
  The other four cases with `need_luck` were not measured.
- **Fixed sleeps were left alone.** None is known to have failed a run, and many are part of the fault or of a measurement.
- Every memory case but `untrimmed-log-fills-memory` now prints its bound beside its peak. In 20 runs each, `removed-key-stops-the-cluster` took 30 MiB of 256, `sidecar-sends-empty-slices` at most 59 of 192, and
  `sidecar-frame-stops-a-node` at most 76 of 192.

Four tests had each failed once on an overloaded machine:

| Test | What was found |
| --- | --- |
| `watchers_see_every_change_once_and_in_order_while_nodes_die`, when syncs take 126 ms | It fails in 2 of 2 runs with that delay added to every sync, waiting 60 s for each writer to take 100 steps. A step is four trips through the log, so 100 steps need 50 s at one sync a trip, and more when a trip waits for a sync that is under way. So the wait hides a demand on the disk's speed. It is unchanged, since a longer wait would be a weaker test |
| The set-up of `short-lease` | It passed 20 of 20. It had failed to make a file, with a client whose first request opens a session. So the cause may have been `brief-outage-refuses-sessions`, which is fixed, but that is a guess. The case now prints the answer that it got |
| `a_planned_stop_answers_the_calls_that_it_has_begun` | It passed 200 of 200. The cause is not known |
| `a_large_directory_is_renamed_between_partitions_to_a_very_deep_path` | It passed 60 of 60. The cause is not known |

## A replica that caught up too slowly

`one_volume_cannot_take_all_of_256_mib` once timed out waiting for a replica, at a load average of 175 on 32 cores.
We reproduced that in its first run on one core beside six busy loops, built with `opt-level = 1` to save compiling time.
Nothing was stuck. The replica that had been down was replaying the whole import from its peer's journal, and had reached slot 1,437 of 4,475 when the test's 60 s ended.

In that build the test takes about 61 s of CPU. Loops that sum pages took about a third of it, and one that fills a new page with zeros took 6 to 17%.
Explicit vectors for the sums (`09397d21`) brought it to 43 s. The starved test still failed in 2 of 2 runs, and we did not measure a release build, so that change was not kept. The test is unchanged.

We had guessed that only such a build could fail. That was wrong. Built as the gate builds it, the test takes about 42 s of CPU. It passed 4 of 4 runs on two cores of a busy machine,
and failed 1 of 2 on one core beside six busy loops, with the replica at slot 1,434 of 3,260 and gaining. So its wait hides a demand on the processor, and it can still fail on a starved machine.
A wait that ends only when the replica stops gaining would remove that demand. It is not built.

## Margins

A review counted 439 runs in the fault suite, so one chance failure in 630 refuses half of all changes, and 20 repeats usually miss such a case. It advised printing each bound beside what was measured.

Every `within` and `wait_for` now notes how much of its time it used, so no case had to change. The runner prints the nearest, and how late a sleeping thread woke on the case's cores.
Figures in verdicts are noted where a case calls `exceeds` or `percent_below`. A script rewrote 79 comparisons in 72 cases in that way. Undoing the rewrite in their syntax trees gives the old cases exactly, but for two
where `a > b + margin` became `a - b > margin`. So they were not each repeated. Verdicts on an exact count, such as that no file is missing, have no margin.
Stalls of the disk are not recorded, since a probe that syncs would change what the cases measure.

Three cases had been named as unsteady. All ran on two cores of a busy machine.

| Case | Runs | Nearest bound | Verdict |
| --- | --- | --- | --- |
| `dead-shard-fails-a-whole-batch` | Beside eight busy loops it failed 3 of 5. Mended, it passed 5 of 5, and then 8 of 8 beside other cases | | [Two bugs in the Python client](bugs/dead-shard-fails-a-whole-batch.md) |
| `kv-command-leaves-its-session` | 20 of 20, beside four busy loops | 8.4 of 60 s | Its earlier mending holds |
| `log-takes-a-large-snapshots-room` | 5 of 5, two or three of them beside busy loops | 13 of 75 s | Not reproduced. Its refusal may be the one that [its page](bugs/log-takes-a-large-snapshots-room.md) ends with, but we did not see that log |

In 54 light cases of clients, the nearest was 3 of 10 s, in `blocked-follower-ignores-sigterm`.

**The nearest bound of all** was the set-up of `slow-replicas-cannot-be-replaced DELAY_MS=2500`, where a new replica served after 37.2 s of 40. That is no chance: its first start waited for 14 syncs in a row.
Two of those only raised the folder's format, a moment after two others had stored its membership. They are one step now, and the wait is 31.3 s. Three more name the state machine in the replica's folder, and could overlap with the two that keep the first membership.

The next is `gateway-exits-late`, at 11.02 s of 11.5. That is two timers of the gateway, of 10 s and 1 s, so it fails only in a stall of half a second. It is unchanged.

## On two cores

The test programs with real processes ran on two cores of a machine whose load was about 100. Those five passed 444 of 445 tests. The rest of the workspace was not run there, and nothing on four cores.

`an_import_that_no_one_shard_could_hold_is_spread_as_it_loads` failed, and its steps failed in 2 of 6 more runs. A replica with one lane is busy while an import fills it, and the planner moved a piece for that load, once leaving shards of 18, 26 and 35 MiB.
Those runs shared the cores with other tests. The cause is that the replicas price an import as load, and one round of load is enough for a move.
The planner now moves nothing of a volume for load within 5 s after one of its parts has grown by a quarter in a round. A first version spared only that part, and its unit test showed a neighbour moving instead.
Nine runs then moved nothing. That is weak proof, since those imports took 5 to 8 s and the failing ones 11 to 13. Large pieces grow too slowly for this rule, so an import at full size can still be followed by a move. Pricing imports apart would mend that.

Later, all 79 test programs of the workspace ran one after another on four cores of a busy machine, at `540786e7`, and passed. On two cores the first 63 passed in 70 minutes, and we stopped to free the machine. The other 16 passed on two cores with the release's code.
The tests in the documentation were not among them.

## Failures before the release

| What failed | Cause |
| --- | --- |
| `replicas_give_a_backup_at_new_addresses`, in 5 of 107 runs | [A replica that was started for the backup wrote a checkpoint past the common slot](bugs/restart-spoils-the-common-slot.md). We suspected the new pace of checkpoints, but a build from before it failed too, in 1 of 12 |
| `stopping_a_host_or_zone_does_what_health_has_said`, in seed 18 | [The healer kept pausing the log for a removal that could not succeed](bugs/healer-pauses-for-a-hung-disk.md). We suspected the new limit on a lagging shard's writes, but the trace showed a leader that gave out no slots |
| `a_healer_breaks_no_promise_among_relays_and_home_replicas`, in seed 30, after those two fixes had changed its course | A sync failed, and the replica restarted on a full disk, so it could not [copy its last save](bugs/failed-sync-is-forgotten.md). The cache dropped that save, and the scrubber reported damage in slots that had never counted as durable. It now passes over that one segment until the copy is made. A peer that asks for those slots can still raise the same alarm |
| `former-sidecars-fill-the-membership`, once | It reached its limit of 600 s while still making progress, on a machine whose load was over 100. Not traced further |
| `a_nodes_own_work_gets_a_smaller_window_of_the_log_than_a_tenants` | [The rule that it tested had been removed on purpose](changed-tests.md#the-planner-has-a-tenants-share) |

## A reading of every case

CI had refused three of six submissions, each for one fault case. The last was [a trigger that compression had made harmless](bugs/plain-leader-keeps-a-bad-link.md#compression-made-the-large-write-small).
So we read all the cases for other ways to fail by chance. An independent review read each change, and found the cases as strict as before. Of the kinds below, only the last three were seen to fail.

| Kind | Cases | Change |
| --- | --: | --- |
| It slept, and took it that replicas had saved, started or stored a verdict, or that the log was trimmed | 11 | It sleeps as long as before, and then waits for that |
| It ran `du` on a running node's folder, or read its files. Both fail if the node deletes one meanwhile, and two cases did so just as trimming resumed | 10 | The harness passes over a file that has gone |
| It looked once, for a client at its sidecar, a line in a log, a full log, or two calm seconds | 6 | It waits |
| It bounds a wait by a second or less, on a disk that all the cases share | 4 | Its cluster is in memory |
| Its load had a fixed time to get ready: 2 to 3 s, or 35 s for 8,000 sessions | All that use `Load` | A load that starts late has met no fault, so that counts as a miss |
| It looked once for 30,000 writes a second. On its own cores of a busy machine `stalls-pass-the-memory-bound` has only 31,000 to 40,000, and on a quiet one 46,000 | 1 | It waits up to 10 s for that rate. A slower machine will still fail it |
| It made its first files under a lease of 2 s, which lapsed once in `rollback-loses-a-stores-contents` | 1 | Only the writers that may fail have so short a lease |

**The disk does stall.** A probe that synced a page ten times a second saw 1.33, 0.72 and 0.38 s in an hour of tests and builds. The four cases in memory no longer see waits for a disk, which their bugs do not need.
`mkdir-parents-locks-the-volume` and `lists-of-expired-trash` still fail on 0.2.0. `refused-deletes-stall-a-lane` cannot set itself up there, and the fourth was not tried on a build with its bug.
The cases of bad links stay on the disk, since quicker syncs would make their batches smaller and the fault milder.

**Overload was a poor way to find chance.** We ran two to four runners on the same twelve cores. The light cases did not fail in about 1,900 runs. With a whole build on those cores too, three did: that lease, one of 3 s in `unrelated-delete-hides-a-broken-lease DEEP=1`, and the set-up of `waiting-txn-starves`.
The last two are unchanged, and passed 4 runs each with less load. Cases that are meant to have cores of their own failed for lack of them:
`stalls-pass-the-memory-bound`, `frozen-member-fills-its-process` and `one-dead-write-stalls-the-session` did not reach their loads, and `sick-proxy-keeps-its-work` twice passed its bound, with medians of 155 and 243 ms for the usual 3.
Overload also hides a race that is lost on a quick machine, as the plain leader's was.

These margins were looked at and left:

| Case | Measured | Bound | What we know |
| --- | --- | --- | --- |
| `random-mix-passes-the-memory-bound` | 350 to 403 MiB in over 8 runs | 428 | One seed gave both 371 and 403. In the traced runs the peak came while large files were overwritten with smaller data, which leaves holes in the allocator's pages. The 403 was not traced |
| `deaf-sidecars-overrun-a-replica` | 153 to 175 MiB in 6 runs | 192 | Not traced |
| `gateway-exits-late` | 11.02 to 11.06 s | 11.5 | Two timers, with no disk in the way |
| `former-sidecars-fill-the-membership` | 239 and 253 s | 600 | Each round of 6,000 sidecars takes 14 s, and later ones are no slower. The one timeout came at a load of over 100 |
| `health-misses-the-rule-of-two-zones` | A grid shrank in 10.8 to 13.0 s in 60 runs, and once in 29.45 s under the worst overload | 30 | A repair that fails is tried again after 10 s, and then after 20. That run's log was not kept |
| `dear-packets-stop-writes`, an open bug | 41 to 58% answered in 6 runs, and 86% in one | Under 95 | It showed at every first attempt, and has three |
| `promised-times-are-missed`, an open bug | 2.8 to 7.5 s in 13 runs | Over 2 | It showed at every first attempt |

Most changed cases then ran 20 times. The long `log-takes-a-large-snapshots-room`, `shared-disk-deadlock`, `old-changes-overrun-a-restart` and `lists-of-expired-trash` ran only one to three times each.

Other cases still fill logs and links with one repeated letter, which now takes a quarter of the room. They pass, but `long-log-uses-up-an-acceptors-files` may no longer write enough segments to show its bug. That was not tried.

## Two retired layouts

- **The wire's `OpenSession`** is denied, and its number is reserved. No client of 0.2.0 or 0.3.0 sends it. Tests open provisional sessions instead, and the fault suite's own client confirms each, so its sessions have the same term as before.
  The hostile drill at first did not, and an independent review found that weaker. It now confirms every session whose ID it is told.
- **A refused `ca.pem`** travelled in a status as an empty list whose hash was a line number. It is a variant of its own now, converted where it is decoded. The bytes cannot change while release 0.3.0 may read them.

## Libraries that were proposed

A review named four libraries that might replace our code. We read that code again, and tried none of them.

| Library | What it would replace | Verdict |
| --- | --- | --- |
| `etcetera` | Two lines that find the state folder | No shorter |
| `atomic-write-file` | 17 lines that replace a certificate | Ours also takes a group's rights away when the group cannot be kept, which matters for a key |
| `procfs` | 20 lines that parse two files | The search for limits, which is the hard part, would stay |
| `rtnetlink` | [Nothing](bugs/bonded-clone-is-vouched-for.md) | |
