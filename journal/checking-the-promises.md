# Checking the promises

Independent reviewers, who wrote none of the product's code, ran [the outside check](outside-check.md) against
[the list of promises](../tools/outside-check/promises.md). Every node was its own process, and each cluster had its own network. The latest check is at the end, and the others go from new to old.

## The same drivers on f739bab3

They were run again after the last fixes, by somebody who had written some of the code. **`upgrade-in-place` failed.** Both of its reports trace to the check. The other runs found no breach.

| Run | Calls | Faults |
| --- | --: | --: |
| `relays`, `sidecars`, `bad-memory` and `resuming` | 432,961 | 100 |
| `aimed-tree` | 224,998 | 28 |
| Three zones: kill, freeze, wipe and overlapping faults | 196,848 | 49 |
| `upgrade-in-place` | 126,094 | 33 |

- It reported a breach of at most once, because a file that format 3 had left at version 567 showed 142,717 with the same size. That is the position at which its directory had just been renamed, which is
  [what an old entry now shows](bugs/guard-matches-another-file.md). `check_versions` must learn that rule.
- It reported an outage, because the client `tide` crashed. The upgrade had left its unnumbered `create` in doubt, the repeat got `exists`, and the client expected an ID.

The check has since been mended. It accepts a raised version only if the last write began before the upgrade, and the version is the feed's position of the rename that led to that path. The versions shown must never fall,
and the tide's errors are now judged. Three more runs passed, with 444,947 calls and 58 faults. In one of them a file at version 738 showed 152,030 and then 152,213, which were exactly those positions. None left a tide in doubt, so only a small record tests that.

A time limit of ours ended `aimed-tree` after its faults, during or just after its trials of restores, and its record was judged afterwards. A second try reused that run's folder, and recorded nothing.

## The check of c61fa44f

**No breach was found in 784,885 recorded calls under 170 faults,** with a release build. Each cluster had four cores of a machine whose load was about 100, and two layouts at a time shared theirs.
The list gained D95 to D109 and X27 to X29. X29 came from reading: a repeat with another anchor may run again, which contradicts the words of B4.

### The outside check

Each layout had a background load of 2,000 operations a second. `upgrade-in-place` began with the real `766c1b1c`.

| Layout | Calls | Acknowledged writes | Faults |
| --- | --: | --: | --: |
| `aimed-tree` | 191,836 | 91,923 | 25 |
| `relays` | 52,550 | 26,927 | 24 |
| `resuming` | 141,184 | 67,582 | 11 |
| `sidecars` | 76,436 | 37,682 | 26 |
| `upgrade-in-place` | 136,419 | 63,760 | 39 |

### Healing and the new operations

The outside check knows neither, so a throwaway driver ran `gridlog up --zones 3 --shards 2`, which is 30 processes, beside 3,000 operations a second from `gridlog bench`.
Its fourteen clients used `gridlog pipe` in one split volume. Numbered writes were retried from two processes, and 7,538 were repeated after their answer, which had to be the same.

| Clients | What was demanded |
| --- | --- |
| Guarded transfers between 16 unevenly busy accounts, each with a receipt | Every listing has the same sum and no stale version. Acknowledged transfers have receipts, refused ones have none, and the receipts explain the balances |
| Transactions that make and delete pairs at a full quota | No half pair is listed or counted, and exactly the free room can be filled at the end |
| Exchanges of two directories, one of which holds a leased file | The file is where the number of exchanges puts it, and its holder reaches it by `id` |
| Recursive deletes and undeletes of 5 or 300 files | The quota is exact after each. IDs and sizes come back, also after all faults, and nothing comes back from a permanent delete |
| Creates, renames and stats through `pipe --in-flight 64` | The answers are those of one line after another |

The first three runs struck the leader's zone, then an acceptor once the grid had shrunk, and then a replica. Service had to go on, each had to be replaced, and the full layout had to return.
The last run aimed at repairs under way. Sixteen times it killed or froze a zone, and 0.5 to 2.5 s later a second zone, an acceptor or the other leaders. There it demanded service only after both were back.
Every run ended by killing and restarting all nodes, and with `gridlog verify`. All but the first had `auto-split stress`.

| Run | Absence | Calls | Acknowledged writes | Faults | Longest time without an acknowledgement, before the last kill |
| --- | --: | --: | --: | --: | --: |
| Kill | 10 s | 36,006 | 13,551 | 4 | 0.63 s |
| Freeze | 3 s | 25,099 | 9,381 | 4 | 0.20 s |
| Kill and wipe | 3 s | 38,846 | 14,423 | 4 | 0.65 s |
| Overlapping faults | 1 s | 86,509 | 32,362 | 33 | 2.07 s |

Those writes include 29,580 transactions, 6,597 exchanges, 4,534 recursive deletes and 2,651 undeletes. With the default absence, the grid shrank after 12 s, the second
acceptor's seat passed after 23 s, and the replica was replaced after 17 s. The layout was whole 3 s after the zone's return.

### Where the driver itself was wrong

- The first run of freezes crashed before its last judgement, with no breach until then, and is not counted. The driver tried to wake a replica that the healer had removed, and that
  `gridlog up` had therefore stopped. It now skips a node only if `up` says so, and the table has the second run. Nobody else has checked that change.
- To show that the driver can fail, its clients were made to drop a transaction, send part of one, and run an exchange twice. It caught all three. The first try of the third dealt no double exchange, so it was repeated at a higher rate.
  Those tries used an earlier debug build, as did four rehearsals that found no breach. None is counted.

### What was not covered

- Later commits, among them 665df7a5 and 74277962, which change recursive deletes and transactions.
- Rolling upgrades, `--copies`, anchors that a caller chooses, shared feeds and the audit record. Their tests are listed, and some were read, but none was run here.
- Healing with cut links, old disks, power cuts, TLS, relays or large shards. Its faults were signals and deleted folders.
- The new operations through gateways, in the feed and in backups. Nor the trash's expiry, `check` steps, exchanges between volumes, or an aimed recursive delete of a split directory.
- The promises of time, and the other layouts.

## The check of b9bdca5d

**Every promise held in 1,171,455 recorded calls under 337 faults.** This repeats the next section's check after the last fixes, with the layouts that its reviewer chose, but it was not run by that reviewer.
The nine ran side by side on 32 cores, beside other tests, with 40 to 150 s of faults and a background load of 2,000 operations a second. The promises of time were not measured.

| Layout | Calls | Acknowledged writes | Faults |
| --- | --: | --: | --: |
| `aimed-tls` | 166,694 | 88,193 | 22 |
| `aimed-tree` | 198,059 | 92,806 | 29 |
| `bad-memory` | 118,569 | 54,517 | 28 |
| `imports` | 113,940 | 56,056 | 35 |
| `mixed-settings` | 148,702 | 67,148 | 45 |
| `resuming` | 191,114 | 92,867 | 15 |
| `sidecars` | 85,299 | 42,532 | 29 |
| `streams --tls` | 32,068 | 16,771 | 96 |
| `upgrade-in-place` | 117,010 | 55,038 | 38 |

`upgrade-in-place` began with the real `766c1b1c`, and no longer gives a repeated create a version that its first answer lacked.

## The check of 7af8c171

**In 1,288,981 recorded calls under 304 faults, no acknowledged write was lost. The only wrong answers were those of one known bug in the upgrade in place.**
The program was a release build, and the earlier release was 766c1b1c. Up to seven clusters shared four cores of a machine with a load of 100 to 145.
So the runs were short, with 16 to 140 s of faults, and the background load was 500 operations a second, a tenth of the usual.
The list gained D79 to D94, and the check gained the command `streams`.

### What was run

| Layout | Calls | Acknowledged writes | Faults | Result |
| --- | --- | --- | --- | --- |
| `aimed-2x2` | 92,534 | 49,864 | 8 | Held |
| `aimed-3x1`, only changes of members, shards or grid | 26,566 | 13,858 | 1 | Held |
| `aimed-tls` | 46,731 | 24,351 | 9 | Held |
| `bad-hosts-3x2`, only changes of members, shards or grid | 31,519 | 17,113 | 3 | Held |
| `bad-hosts` | 44,592 | 15,927 | 7 | Held |
| `bad-hosts`, only changes of members, shards or grid | 19,555 | 10,317 | 3 | Held |
| `bad-memory` | 70,586 | 36,201 | 11 | Two of the check's clients crashed (1) |
| `bad-memory` | 49,569 | 26,025 | 6 | Held |
| `bucket` | 59,082 | 31,350 | 3 | Held |
| `five-rows` | 14,774 | 7,932 | 6 | Held |
| `grid` | 23,880 | 12,441 | 16 | Held |
| `imports` | | | | The check crashed (1) |
| `imports` | 66,123 | 33,618 | 16 | Held |
| `mixed-settings` | 64,665 | 30,854 | 23 | Held |
| `restored-machines` | 44,843 | 20,268 | 5 | Held |
| `resuming` | 126,375 | 65,841 | 12 | Two of the check's clients crashed (1) |
| `resuming` | 46,196 | 22,092 | 7 | Held |
| `salvage` | 38,305 | 18,487 | 4 | Held |
| `shards-tls` | 59,173 | 29,222 | 20 | Held |
| `sidecars` | 47,476 | 23,523 | 13 | `shard add` was refused (2) |
| `sidecars`, only changes of members, shards or grid | 31,391 | 15,845 | 6 | `member replace` was refused (2) |
| `sidecars`, only changes of members, shards or grid | 33,251 | 16,520 | 5 | Held |
| `streams` | 12,638 | 7,076 | 33 | Held |
| `streams --tls` | 8,795 | 4,507 | 28 | Held |
| `streams` | 6,169 | 3,130 | 24 | A false alarm (3) |
| `tenants` | 89,709 | 43,843 | 11 | Held |
| `thieves` | 12,373 | 6,822 | 1 | Held |
| `upgrade-in-place` | 72,552 | 35,039 | 12 | **A breach of B4, D9 and D82** |
| `upgrade-tree` | 34,587 | 17,437 | 6 | Held |
| `upgrade` | 14,972 | 6,237 | 5 | Held |

`interface` met its 15,498 expectations, `lifecycle` its 91 and `outages` its 41. A first run of `interface` was ended by the reviewer's own limit of 170 s. The second took about 130 s.

### What was found

In `upgrade-in-place`, 39 creates of format 3 were repeated after the upgrade. Each got its first ID, and so ran once, but also a `version` that the first answer did not have.
No other field of any repeat differed. The bug was already known, and this program did not have its fix.

### Where the check itself was wrong

1. **The clients of gateways could not record an entry's data,** which is bytes, and so crashed in every layout with a gateway. They now record base64, as a pipe gives it.
2. **The layout `sidecars` added every new node on one host,** which now needs `--force`. The refusals were right. Each new node now gets a host of its own, and nothing is forced.
   The first mend missed one of the two places that replace an acceptor, and gave `member replace` a zone in a form that only `shard add` takes.
3. **The new judge of streams took a gateway's `unavailable` for the fate of the append.** A numbered append had succeeded, and its repeat was refused while the cluster was down.
   [The gateway's page](../docs/gateway.md) says that this speaks only of that call. The judge now objects if every attempt of an append that ran was refused, or if any got another definite error.
   The three records were judged again, and passed. None was made again.

### What was not covered

- Any commit after 7af8c171, the promises of time, and the usual load. `all` was not run, and so neither were the doctored records. The judge of streams has lies of its own, in `test_stream_check.py`.
- The layouts that the table does not name, and the faults that a short run did not deal. Among those are the revoked keys of `aimed-tls`, and two of the three faults of `thieves`.
- Trimming, retention, backups and moves of streams, and their Go and Python libraries.
- Under faults: `if_id`, the guards of renames, data and extended attributes, and a word for a machine that has been replaced. `export`, zones and a user's own state machine were not tried at all.

## The check of d2ec0578

The maintainers ran the reviewers' tool, unchanged. Every promise held in 18 layouts, with 2,185,717 calls, 1,057,060 acknowledged writes and 370 faults, but for the known outage `one-down-one-rebooted`.
They were the four aimed ones, `bad-memory`, `bucket`, `five-rows`, `grid`, `mixed-settings`, `plain`, `restored-machines`, `resuming`, `salvage`, `shards-tls`, `sidecars`, `slow-tree`, `thieves` and `upgrade`, each shortened to 40 or 50 s.
On a quiet machine `times` met all its 132 expectations.

100,000 fresh seeds of the simulator passed on 1bcaacd5. On d2ec0578, 3,000 passed with `--tree`. Of 5,000 more without it, one missed its deadline, which was [fetch-waits-for-a-vote-that-is-gone](bugs/fetch-waits-for-a-vote-that-is-gone.md).
Its fix, 80fe6e9d, is the only later change to the product's code. With it those 5,000 seeds passed, as did 1,000 more, 500 with `--replacements` and 200 with `--lasting`. The outside check was not run again.

Two tests each failed once on an overloaded machine, for no known reason. The fault case `short-lease` could not make a file, and passed its 187 other runs. The gateway's test of a planned stop then passed 926 runs.

## The check of 7b81fb1e to 42f4c212

**In 3.1 million recorded calls under 796 faults of 90 kinds, no acknowledged write was lost. The only wrong answers were those of a known bug, and there were none after its fix.**
The check led to two new bugs that cost service, and both are open. Two to five clusters ran at once on 16 shared cores, with a load of 30 to 770. All builds were release builds.

### What was run

| Commit | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --: | --: | --: |
| 7b81fb1e | The four aimed ones, `restored-machines`, `salvage`, `resuming`, `imports` | 793,955 | 399,342 | 173 |
| 6e06dcde | The other 18, without `grid` and `shards-tls`. The two upgrades restored backups of 766c1b1c | 848,437 | 385,088 | 266 |
| 1bcaacd5 | `grid`, `shards-tls` | 39,198 | 17,998 | 26 |
| 0813f5dd | `bad-memory` | 42,579 | 22,204 | 12 |
| 42f4c212 | `imports`, `aimed-tree`, `one-tree`, `spread`, `upgrade-tree`, `heavy`, `tenants`, `default` | 1,373,089 | 645,725 | 319 |

Most runs had four to seven tenths of the default length. `outages` (41 expectations) passed on 6e06dcde, and `interface` (15,436) and `lifecycle` (90) on 1bcaacd5.

### What was found

| Finding | Promises | How it showed | State |
| --- | --- | --- | --- |
| [altered-entry-is-answered](bugs/altered-entry-is-answered.md), which was known | D38 | On 6e06dcde a replica gave a wrong size after 8 flips of 9 | Fixed. On 0813f5dd it noticed all 9 flips, and gave no wrong size |
| [client-alternates-between-bad-pairs](bugs/client-alternates-between-bad-pairs.md), which is new | D5, D20, D23 | In one `thin_host` fault, a new client got no answer for 10 s while others were served. Further trials showed it on 7b81fb1e too | **Open,** with tests that are expected to fail |
| [half-sent-slot-delays-failover](bugs/half-sent-slot-delays-failover.md), which is new | D22 | A script that looked for the cause of the 149 ms below took up to 164 ms | **Open,** with a test that is expected to fail |
| [lone-vote-beside-a-slow-disk](bugs/lone-vote-beside-a-slow-disk.md) | D5, D23 | No service for 20 s in one fault of 5 | A known issue |

### Promises of time that were missed

Each of these failed its run on 6e06dcde, at a load of 300 to 480. All those layouts but `upgrade` ran again on 42f4c212, at a load of 50 to 130, and every promise held. That points to a starved machine, but does not prove it.

| Miss | Layouts | What the record shows |
| --- | --- | --- |
| D24: nine times, a volume had not answered within 2 s of a fault's end | `tenants`, `spread`, `upgrade`, `default` | In the two of `tenants`, replicas took 1.9 to 3.7 s to replay about 20,000 slots. The other seven were not traced |
| Six clients got no rename or no session through in 120 s | `one-tree`, `spread` | In `one-tree` the client had a timeout of 0.3 s for a large directory, and a plain rename took 0.13 to 0.21 s. In `spread` 1,154 attempts at a session timed out after 0.3 s, and patient ones took 0.7 s |
| `shard drain` gave up before the move had been saved | `heavy` | The first replica of one destination finished a checkpoint 48 s after the move began |

### Where the check itself was wrong

On 42f4c212 `aimed-tree` failed because an acceptor said for 40 s that its disk was full. The check had deleted the file that filled that disk, without a sync, and had cut the power 3.6 s later.
In a trial such a file came back 3 times of 3, and never once the deletion was synced. The check now syncs it, and a further run with 22 restarts on full disks and 22 power cuts held every promise. A second review read that change, and found the check as strict as before.

### A second reading of changed tests

| Change | Verdict |
| --- | --- |
| fed7a15f blocks the first packet of a cut too | As strict. No judge changed, and on 766c1b1c the fault still showed 5 harmful removals in 26 |
| d8a70fcc ends the order's case with 1,000 connections | As strict, and it still fails on 1d9572c3. But the case tries 1 to 8 connections, and the command now needs 13. Three runs by hand of 1 to 24 showed no breach |
| `bad-memory` allows no wrong answer | Stricter about answers. **Its proof that a flip had struck was weaker,** since a copy in any buffer counted. The replica must now log the alteration. The layout no longer sees `verify` fail, which the case `altered-memory-passes-verify` covers |
| Imports no longer go in steps | Stricter about atomicity and repeats. **Weaker about service:** the widest imports had to succeed, and must now be refused. That is the open bug `widest-import-is-refused` |
| The cases' client retries `unavailable` for 2 s as it opens a session | As strict. D24 and D27 allow that refusal, and the loads and verdicts are the same |
| The set-ups of `damaged-last-sector-passes-for-torn`, of `shard-restart-replays-too-long`, of the test of a failing planner, and of the tests that wait for a node to end | As strict. Each had assumed something that is not promised |
| The random tests of participants and of overlapping imports go on in split trees | Stricter. Their earlier steps and seeds are unchanged |

### What was not covered

- `times`, since the machine was never quiet, and the doctored records.
- Twenty layouts on 42f4c212. [A later check](#the-check-of-d2ec0578) ran most of them.
- Imports that are too wide for one transaction, altered memory other than one file's size, and a damaged vote log on a disk with no room.
- Backups of 6d81b22 and of release 0.1.0, an upgrade of folders in place, a real S3 store, and real machines.
- The rates and fairness of D25, D26 and D67, the other known issues, and the promises for which the list says "None" under "Outside check".

## The check of 0af7b01c

The maintainers ran the reviewers' tool, unchanged, on the last code. Every promise held in `aimed-3x1`, `one-tree`, `tenants`, `imports`, `restored-machines` and `bad-memory`, with 981,496 calls and 238 faults.
8,000 fresh seeds of the simulator passed, and so did 1,000 with `--tree`.

`times` ran twice, and failed both times. Beside those runs, at a load of up to 100, it met 127 expectations of 132, and missed D20 and D22. On a nearly quiet machine it met 131:
one failover from a frozen leader took 149 ms, where D22 promises about 120. The other two took 112 and 117 ms. A [likely cause](bugs/half-sent-slot-delays-failover.md) was found later.

## The check of 766c1b1c to d0c6322b

**In 7.4 million recorded calls under 1,991 faults of 96 kinds, the check found one new wrong answer, which is now fixed. New faults also showed four known breaches of safety on 766c1b1c, and none after their fixes.**
No acknowledged write was lost after 766c1b1c. Several promises of time were missed, and are listed below. Three to eight clusters ran at once, on 32 cores with a load of 50 to 400 and one shared disk. All builds were release builds.

### What was run

| Commit | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --: | --: | --: |
| 766c1b1c | All but `default`, `plain`, `shards-tls`, `grid` and the two upgrades | 2,146,155 | 990,464 | 626 |
| 5f264991 | `restored-machines`, `resuming`, `aimed-tree`, and the faults with an operator's word on `aimed-2x2` and `aimed-tls` | 549,663 | 268,384 | 99 |
| fdd2961e | `aimed-3x1`, `bad-hosts`, `bad-hosts-3x2`, `bad-links` | 377,786 | 157,286 | 81 |
| 944146b8 | `imports`, `aimed-tree`, `mixed-settings`, `salvage`, `grid`, removals after a cut, and `readdress` | 758,845 | 379,805 | 233 |
| 8cd742e2 | `bad-memory`, `heavy`, `aimed-tls`, `tenants`, `one-tree`, `bucket` | 709,272 | 366,857 | 161 |
| 1d9572c3 | All 28. The two upgrades restored backups of 766c1b1c | 1,805,421 | 883,672 | 586 |
| d0c6322b | `aimed-3x1`, `aimed-tree`, `mixed-settings`, `one-tree`, `sidecars`, `tenants`, and `upgrade-tree` from 766c1b1c | 1,048,425 | 466,795 | 205 |

Most runs after the first row had a half to seven tenths of the default length. `interface` (15,436 expectations), `outages` (41) and `lifecycle` (90) passed on 1d9572c3, and the last two also on d0c6322b.

### What was found

| Finding | Promises | How it showed | After its fix |
| --- | --- | --- | --- |
| [order-trusts-an-old-membership](bugs/order-trusts-an-old-membership.md), which was new | D9, D34, D50 | On 1d9572c3 a change of the session TTL exited 0 and was not made. Then 71 calls were refused as expired | Its new case in the fault suite passed 4 times of 4. A review then found [order-trusts-a-deposed-leader](bugs/order-trusts-a-deposed-leader.md) |
| [vouched-machine-is-restored](bugs/vouched-machine-is-restored.md) | B1 to B8 | The first fault lost acknowledged writes, and a replica diverged | No breach in 14 faults of its own layout on 5f264991, nor in any later |
| [split-import-is-seen-half-done](bugs/split-import-is-seen-half-done.md) | D14 | In 7 imports of 8 | In none of 51 |
| [repeated-import-loses-its-answer](bugs/repeated-import-loses-its-answer.md) | D9, D45 | 11 repeats of those 8 were refused as expired | None |
| [altered-memory-passes-verify](bugs/altered-memory-passes-verify.md) | D38 | `verify` passed in 6 faults of 6 | Of 20, `verify` failed in 15, and the replica had mended itself in 5. It gave a wrong answer first in 16, which is the open bug `altered-memory-is-read-before-its-audit` |
| [votes-behind-a-bad-host](bugs/votes-behind-a-bad-host.md), and then [broken-link-is-waited-for](bugs/broken-link-is-waited-for.md), which was new | D5, D23 | No service in 4 faults of 5, and in 8 of 11 after the first fix alone | Service in 9 of 9 |
| [lone-vote-beside-a-slow-disk](bugs/lone-vote-beside-a-slow-disk.md) | D5, D23 | No service in 4 faults of 4 | **Still open.** With syncs of 1 s there was none for 23 s in 2 faults of 3 |
| [fresh-cut-lets-a-harmful-change-pass](bugs/fresh-cut-lets-a-harmful-change-pass.md) | D34 | One removal of 11 was made, and stopped all writes | None of 19 on 944146b8 did harm. See the check's own mistakes for 1d9572c3 |
| `one-down-one-rebooted`, twice | B5, X1 | | A known issue |

### Promises of time that were missed

Each of these failed its run. A starved machine is the likely cause, **but none was repeated on a quiet one, so that is not proved.**

| Miss | Commits | What the record shows |
| --- | --- | --- |
| D24: seven times, a volume had not answered within 2 s of a fault's end | 766c1b1c, 8cd742e2, 1d9572c3 | The load was 150 to 400. Four followed a restart of every node. In the two that were traced, replicas took 1.7 s to replay 15,000 to 26,000 slots |
| Three times, a client with a timeout of 0.3 s did not get a large directory renamed in 120 s | 766c1b1c, 1d9572c3 | A plain rename then took 0.1 to 0.3 s, and this one needs several trips. The same layouts held on d0c6322b |
| With syncs of 1.1 s, a rename of 500 files took just over the 30 s that the check allows | 1d9572c3 | It took 25.4 s on 766c1b1c. There is one trial of each |
| D31: a replica with an old disk had not saved its state after 40 s, and said that its disk was too slow | d0c6322b | The shared disk was busy: a write took 243 ms where it had taken 36, and a read 8 ms. The replicas agreed at the end |
| D20: `times` met 130 expectations of 132 | 766c1b1c | A killed batcher or unbatcher cost up to 53 ms, where 25 ms and the machine's stall are allowed |
| `one-tree` proved too little, since the planner moved nothing | 1d9572c3 | At a load of 350. It counted 143 transfers on d0c6322b |

### What was added

The layouts `restored-machines`, `imports`, `bad-memory`, `bad-hosts-3x2` and `bad-links` deal the faults of the table above, and each was seen to fail on 766c1b1c. Two faults of `bad-links` never failed,
and so prove little: `unheard_proxy` and `cut_replicas_on_slow_disks`. Where an operator's word must not count, the check now gives the strongest one, `--only-copy`.

The new faults had three mistakes of their own.

- The first flips of a bit missed the state, and that run failed as proving too little.
- The judge demanded that `verify` fail although the replica had already mended itself. Now `verify` may pass only if the replica then answers rightly. A second reviewer read that change, and the same records were judged again.
- On 1d9572c3 a harmful removal was accepted just after a cut. A trial showed that the firewall passes the first packet of an idle connection, which would be true evidence of a working link.
  The fault now blocks that packet too, and a further run of the same commit had no harmful removal.

### A second reading of changed tests

The last five changes to the check (6bc1e86b to 7a77f66f) weakened no judge. They removed two excuses, and the longer limits apply only to new faults. Every line that an existing test
had lost between 6d81b22 and 766c1b1c was read too. Most follow a renamed function or a new format. These did more:

| Test | Verdict | What was done |
| --- | --- | --- |
| `one_tree/world.rs` let a repeated import fail as `ImportBegun` | **Weaker than D9** | The fix of imports demands the first answer, except in runs that force an import into steps. That remainder was `widest-import-goes-in-steps`, whose fix removed the exception |
| `import.rs` no longer bounded what a second run reads | Rightly, since that bound caused [a bug](bugs/import-resumes-over-nothing.md). But nothing showed any more that the first run's work is kept | The second run must create exactly what is missing, which is at most 50,000 entries |
| `earlier_log.rs` gave `--allow-dropped` to two backups that have nothing to drop | **Weaker than D56:** a needless refusal would have passed | The flag is gone. Both tests passed 112 runs of 112 on a busy machine |
| `sidecars.rs` expects TLS to stay for the user `nobody` | As strict. Any other user meets the old demand | Nothing |
| `transactions.rs` allows one more trip | As strict. The commit and the release of the locks take the same trips as before, and the new one only frees memory | Nothing |
| `service.rs`, `triggers.rs`, `reads.rs`, the test of empty frames | Stricter, or as strict | Nothing |

The changes that the fixes of voting, links, imports and flow control made to existing tests were read as they came, and none is weaker. One follows a withdrawn promise: a plain `vouch` no longer works with any peer.

### What was not covered

- Commits after d0c6322b, and on that one all but seven layouts. `times` ran only on 766c1b1c, and nothing ran on a quiet machine.
- The doctored records were not run. The new judges have unit tests in `test_judging.py`.
- Backups of 6d81b22 and of release 0.1.0, an upgrade or a rollback of folders in place, a real S3 store, and real machines.
- Imports that are too wide for one transaction, altered memory other than one file's size, and `member move` just after a cut.
- The rates and fairness of D25, D26 and D67, the other known issues, and `Q` bad disks in a column.
- The promises for which the list says "None" under "Outside check". Their Rust tests were not run here.

## The check of c0a098c4 to 106c2c14

**In 3.6 million recorded calls under 673 faults of 86 kinds, the check showed two breaches of safety, both on c0a098c4, and neither after its fix.** It also showed six outages that are now fixed, two of which
nobody had found before. One cluster ran at a time, on four cores of a machine with a load of 17 to 134. Most runs had a third to a half of the default length.

### What was run

| Commit | Build | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --: | --: | --: |
| c0a098c4 | Release | The four aimed ones, `salvage`, `slow-tree`, `bad-hosts`, `resuming`, `thieves`, `tenants`, `bucket`, `one-tree`, `sidecars`, `heavy`, `five-rows`, `mixed-settings` | 1,468,508 | 706,606 | 236 |
| 8ee6161d | Release | `salvage`, `slow-tree`, `bad-hosts`, `aimed-3x1` | 313,033 | 135,515 | 35 |
| ffd7b9d8 | Release | `default`, `plain`, `shards-tls`, `grid`, `spread`, `tenants`, `thieves`, `resuming`, `aimed-tls`, and `bad-hosts` twice | 732,413 | 325,941 | 177 |
| cdd044ee | Release | `salvage`, `bad-hosts`, `aimed-tree`, `plain`, `thieves`, `one-tree`, `sidecars` | 422,360 | 192,081 | 84 |
| 5455a083 | Release | `bad-hosts`, `aimed-2x2`, `five-rows` | 139,503 | 66,142 | 34 |
| b240055d | Debug | `bad-hosts`, `aimed-tree`, `default` | 225,024 | 103,739 | 43 |
| 106c2c14 | Debug | `bad-hosts` twice, and `aimed-tls` with removed keys alone | 123,004 | 23,623 | 15 |
| 0.1.0, restored by c0a098c4 | | `upgrade` | 31,014 | 14,047 | 10 |
| 6d81b22, restored by c0a098c4, ffd7b9d8, b240055d and 106c2c14 | | `upgrade-tree` | 147,444 | 67,670 | 39 |

In all, 86 backups were restored and judged, of which 15 were of the two earlier releases. On ffd7b9d8 `interface` (15,436 expectations), `outages` (41) and `lifecycle` (93) passed, and the judges
caught all 64 doctored records. `times` met all 132 expectations on c0a098c4. Every volume answered a read and a write within 2 s of the end of each of the 673 faults.

### What was found

| Finding | Promises | How it showed | After its fix |
| --- | --- | --- | --- |
| [salvage-drops-writes-to-moved-volumes](bugs/salvage-drops-writes-to-moved-volumes.md), which had been known only from reading | B8, D56 | One of six backups from replicas lacked acknowledged writes | Of 17 tries, 10 gave a backup that had every write. The rest refused |
| [import-outlives-its-session](bugs/import-outlives-its-session.md) | D51 | 256 of 280 imports that a close had overtaken went on | None of 508 |
| [slow-log-times-out-large-renames](bugs/slow-log-times-out-large-renames.md) | D12, D17 | A rename and a split failed with syncs of 1.1 s | Both succeeded at each of six delays, from 40 ms to 1.1 s |
| [lone-vote-behind-a-bad-link](bugs/lone-vote-behind-a-bad-link.md) | D5, D23 | No service in 4 faults of 4 | See the next row |
| [returning-bad-link-is-waited-out](bugs/returning-bad-link-is-waited-out.md), which was new | D5, D23 | No service in 11 faults of 22 | Service in 13 of 13, after 2.4 s at most |
| [reads-refused-on-uneven-disks](bugs/reads-refused-on-uneven-disks.md) | D25 | No read in 2 faults of 2 | Service in 2 of 2 |
| [ticks-go-to-a-cut-off-proxy](bugs/ticks-go-to-a-cut-off-proxy.md), and then [batches-go-to-a-cut-off-proxy](bugs/batches-go-to-a-cut-off-proxy.md), which was new | D5, D23 | No read in 7 faults of 7. The first fix alone did not help | Service in 8 of 8, of which three had the same syncs of 700 ms |
| `one-down-one-rebooted`, once | B5, X1 | | A known issue |

Other reviews found the second to fourth and the sixth of these, and the bug of the ticks. Faults were then added for them, and were seen to fail before the fixes.

**A bad link can still cost more than the "about two seconds" of D23.** With syncs of 700 ms, a cut stopped reads for up to 7.0 s and writes for up to 8.4 s. Outside `times`, the check allows 13 s, and 23 s on slow disks.

### A second reading of four changes to the check

| Change | Verdict | What was done |
| --- | --- | --- |
| The thief asks for a TTL of 123 s, and vouches | The first is sound. **The second could not fail:** it gave `vouch` a flag that the command does not have | The flag is gone, and a bad command line fails the run. The check also looks whether a command that failed has had an effect |
| Only a layout that asks for sidecars gets a host for them | As strict. The one layout that had them still does | Nothing |
| `times` allowed 100 ms more than each promise, and judged the median | **Weaker than the promises** | Every trial counts. It allows the longest stall of the machine that it measured, and for a failover 25 ms for the new connection and the call |
| A late recovery was excused while `flow-promise-is-not-kept` was open | **Too wide.** It excused every fault, and most faults were not judged at all | Only a flood is excused. The next fault waits, so that each recovery is judged |

The previous check put three late recoveries down to `large-shard-restarts-slowly`. Their shards were far smaller than that issue says, so they would now fail the run. None recurred.

### What was added

- **`tenants` now proves its promise.** Three clients with one call in flight each could not open 10,000 sessions before the first expired. Sixteen now do, and each newcomer waits until the greedy tenant has just been refused both memory and a session.
- **`forge_batches`.** A sidecar's key submitted 5,549 batches with repeated offsets, wrong shards, votes and extreme fields. No node crashed, no ID was repeated, and the backups restored. This fault has not been seen to fail.
- **`original_is_deleted`** ran four times, and `readdress` four times. Neither has been seen to fail.
- **Layouts** `salvage`, `slow-tree`, `bad-hosts` and `upgrade-tree`, and imports whose session is closed.

Two runs reported a mistake of the check's own, and both are mended. One took an import that it had made itself for a wrong change in the feed. The other gave two backups the same place.

### What was not covered

- Commits after 106c2c14, and on that one all but three layouts. `heavy`, `mixed-settings`, `bucket` and `times` ran only on c0a098c4.
- A real S3 store, real machines, and a restored upgrade under further load. Release 0.1.0 gave only one backup.
- Backups from replicas with `--allow-dropped`, or of split volumes. In an uneven one, commands that span volumes are not judged.
- The time for which a transaction holds its locks (D11), a tenant's share of stored results, and the rates and fairness of D25, D26 and D67.
- The faults behind the latest fixes to the planner, to gateways' certificates and to sidecars' memory, and behind `folder-is-moved-back-too-soon` and `plain-leader-keeps-a-bad-link`.
- The known issues other than the one above, diverging replicas, `Q` bad disks in a column, and a thief that poses as a node to clients.
- The promises for which the list says "None" under "Outside check". Their Rust tests were not run here.

## The check of 212a8867 to 9ed27be7

The list was first compared with the one that was drawn up for 6d81b22. All 75 of its promises and exceptions are there, word for word.

**In 6.2 million recorded calls under 1,785 faults of 77 kinds, the check found no lost write and no wrong answer.** Two further runs were aimed at known bugs
of 212a8867, and showed them. It also found two bugs that cost time. The machine was shared, with a load of 29 to 158 on 32 cores, and two or three clusters shared four cores.

### What was run

| Commit | Build | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --- | --- | --- |
| 212a8867 | Release | All but `upgrade` and `resuming`, and `bucket` and `tenants` twice | 2,067,170 | 1,015,941 | 589 |
| 922a5e27 | Debug | `resuming` twice, and its faults on 2 × 2 | 274,952 | 146,566 | 44 |
| 6fe5248e | Debug | Three aimed ones, `resuming`, `thieves`, `grid`, `plain`, `sidecars`, `mixed-settings` | 1,161,738 | 569,266 | 290 |
| 571385f9 | Debug | `five-rows`, `resuming`, `spread`, `tenants` | 301,649 | 149,124 | 145 |
| 571385f9 | Release | All but `upgrade` | 1,884,006 | 940,906 | 566 |
| b1320b14 | Release | `one-tree` | 54,216 | 28,718 | 21 |
| 9ed27be7 | Debug | `aimed-3x1`, `aimed-tree`, `resuming`, `spread`, `mixed-settings` | 501,482 | 246,353 | 130 |

`interface` (15,436 expectations), `outages` (41) and `lifecycle` (90) passed on 212a8867 and on 571385f9, and the judges caught all 64 doctored records of each.
Most runs were shorter than the default, and had a fifth to a half of its load.

### What was found

| Finding | Promises | What became of it |
| --- | --- | --- |
| [moved-folder-resumes-on-its-old-machine](bugs/moved-folder-resumes-on-its-old-machine.md), which was open at 212a8867, lost writes on real processes. A machine that was restored with its memory answered from an old disk | B1 to B8 | Neither showed from 922a5e27 on |
| [frozen-shard-is-refused-late](bugs/frozen-shard-is-refused-late.md): writes to a frozen shard were left in doubt for 1,250 to 1,300 ms | D27 | 1,000 ms at 571385f9 |
| [backup-stalls-on-slow-reads](bugs/backup-stalls-on-slow-reads.md): a backup gave up once, with every node running | D40 | A likely cause was fixed after 571385f9. No bucket was tried after that |
| `one-down-one-rebooted`, once | B5, X1 | A known issue |
| Three times in 123, a volume had not answered within 2 s of a fault's end. Each time every replica had restarted, with a full shard or a million files to load on busy cores | D24 | A known issue: see [large-shard-restarts-slowly](bugs/large-shard-restarts-slowly.md) |
| In `one-tree` the planner made 18 splits and 94 transfers at 212a8867, and none of either at 571385f9 and b1320b14. It still merged, and it split in the layouts that force it to | D36 | Those two runs had under half as many calls, and failed as proving too little. A further run of 9ed27be7 on 16 cores had 253,189 calls and 58 faults. It counted 143 transfers, and every promise held. So they had probably lacked CPU |

Three of the four runs of `tenants` also failed as proving too little, since the greedy tenant opened sessions too slowly to reach its share. In a trial by hand at 571385f9,
a tenant opened 10,240 sessions and was refused the next 2,560, and another tenant could still open one.

### The times

`times` met all 132 expectations at 571385f9. Each figure is the median of three trials, with 2,000 operations a second beside them. The check allows 100 ms more than is promised.

| | Event | Promised, in ms | Measured |
| --- | --- | --: | --: |
| D22 | The longest wait when the leader is killed, and when it is frozen | About 120 | 105, 114 |
| D22 | The same for a proxy leader | 100 and an election | 64, 64 |
| D20 | The same for a batcher | At once, 300 | 11, 310 |
| D20 | The same for an unbatcher | At once, 300 | 13, 308 |
| D20 | The longest wait when a batcher gives no results | 800 | 312 |
| D21 | The longest wait when a sidecar is killed, and when it is frozen | About 100 | 13, 87 |
| D23 | Until no call fails or takes 250 ms, for the worst of six kinds of cut link | About 2,000 | 929 |
| D24 | The same after the worst of seven outages, in which every node was killed | 2,000 | 430 |
| D27 | Until writes are refused, in the worst of four outages | 1,000 | 1,000 |
| D33 | The longest wait in a rolling restart, in which no call failed | No outage | 66 |

### What was added, and how it can fail

| Addition | What it does | It failed when |
| --- | --- | --- |
| `times` | See above | The nodes had a `patience_ms` of 1,000, and a failover took over a second. Also for D27, on 212a8867 |
| Recovery after every fault | Each volume must answer a new read and a new write within 2 s. It is judged only if the next fault begins later than that | See the findings |
| The Go library | Its calls and its watch are recorded in every aimed layout. So is each library's word that it holds a lease | The library was changed to say that it always held one |
| Layout `bucket` | Backups and restores through a stand-in for S3, which refuses, drops or cuts short up to a tenth of the requests. Commands race or are killed, and the leader and the sources restart | Two backups to one prefix both succeeded, on 6d81b22 |
| Layout `thieves` | A member sidecar's or a removed node's key sends chosen values, votes, trims, ballots, memberships, questions for the log, and noise | The same messages were sent with a server's key, and the cluster was lost |
| Layout `resuming` | Acceptors restart beside a dead one, on a disk of a moment ago, or with their machine's memory restored. Folders move to another machine, are vouched for, and start on both | `vouched_folder_starts_twice` and `restored_with_memory` ran on 212a8867 |

The first trials showed these mistakes in the check itself, and are not counted above.

- The forged messages named no log until the membership had changed once, so nodes ignored them. The trial with a server's key showed that.
- A thief "changed" a setting to the value that it had, which needs no right. It now asks for another value.
- A backup warned that its restore would need `--generation`, and the check gave none. It now follows that advice, but only after that warning or a killed backup.
- A restored machine was first imitated by stepping its clock, which the resume record did not see. The record's times are now rewritten.
- The timed clients used a sidecar, and so never met a frozen batcher.

### What was not covered

- Commits after 9ed27be7, and after 571385f9 all but six layouts.
- An upgrade from release 0.1.0, a real S3 store, and real machines.
- The times under a heavy load, with a large state or with thin links. The rates and the fairness of D25, D26 and D67.
- A sidecar's forged batches, a thief that poses as a node to clients, and a node that has not heard of a removal.
- `--original-deleted`, and the known issues that take an operator's word and a restored machine together, or a past grid.
- Diverging replicas, `Q` bad disks in a column, a monotonic clock that runs fast, and the memory bounds outside `tenants`.
- The promises for which the list says "None" under "Outside check". Their Rust tests were not run here.

## The check of 565947c9 to c5afbf25

It ran while an earlier set of fixes was being merged. Every node was its own process, and each
cluster had its own network. The machine was shared, with a load of 50 to 290 on 32 cores.

**In 5.9 million recorded calls under 1,511 faults of 68 kinds, the check found no lost write, no wrong answer and no new bug.**
The same check fails on 6d81b22 within minutes. It is random testing: reviews that ran at the same time found
bugs in some of these commits, and it showed none of those.

### What was run

| Commit | Layouts | Calls | Acknowledged writes | Faults | Outages of bugs that were open then |
| --- | --- | --- | --- | --- | --- |
| 565947c9 | All but `upgrade`, and two aimed ones twice | 2,421,176 | 1,143,988 | 768 | `slow-disk-never-rejoins`, `hung-disk-looks-healthy`, `one-down-one-restarted` |
| 569c9991 | `aimed-2x2`, `aimed-tree` | 698,255 | 334,771 | 126 | The same three |
| 01f39c53 | The four aimed ones, `spread`, `sidecars`, `tenants`, `grid`, `plain` | 1,730,133 | 812,171 | 465 | `hung-disk-looks-healthy`, `one-down-one-restarted` |
| b8b5f273 | `aimed-3x1`, `aimed-2x2` | 594,701 | 278,493 | 70 | `one-down-one-rebooted` |
| c5afbf25 | `aimed-tls`, `aimed-tree`, and `aimed-3x1` twice with chosen faults | 492,942 | 247,688 | 82 | None was met |

`interface` (15,436 expectations), `outages` (41) and `lifecycle` (90) passed on the first commit and the last. The judges caught all 64
doctored records. The last row used a release build, and the others the optimised debug build. Runs after the second row were shorter than the
default, and `heavy` and `one-tree` had two fifths of their usual load.

### It fails on 6d81b22

Six short runs, with 311,260 calls and 51 faults, all failed.

| Fault or request | What the check reported | Promises |
| --- | --- | --- |
| `replaced_host_wakes` | Lost writes, stale reads, two orders, broken leases, quotas, renames and sessions, and a wrong feed | B1 to B6, B8, D3, D9, D12, D13, D15, D18 |
| `fail_acceptors_syncs`, `raise_quorum` | The data could not be read back at the end | B1, B8 |
| Repeated imports | They ran twice | B4, D16, D45 |
| Repeats during an outage | A write that had run was called not done | D1 |
| Restoring one backup several times | IDs fell or were repeated | D15, D41 |
| `old_files` | A replica did not mend itself | B7, D31 |
| `revoked_key` | No key could be revoked | X14 |

Those runs ended before they had dealt every fault. In particular, none dealt `pause_around_lease` or `race_backups`.

### What was added

- **Faults.** Killed, stopped and frozen gateways. Backups that meet a crash or a rotten source. Stepped wall clocks. Hung disks. Links that are cut
  between roles, or that flap. A restart with another acceptor down. A disk that goes back to a clean stop. Renewed certificates and a new authority.
  Restarts and changes of epoch while two processes of one node live.
- **Judges.** Up to twelve backups of a run are restored and judged, where one was. The Python library's calls and its watch are recorded.
  An import must stop exactly at its bad entry, no read may be in doubt, and no call may outlast its timeout by 3 s. `gridlog health` must
  exit 2 while there is no quorum. A restored cluster must not serve another's client.
- **The list.** Seven entries named a test or a case that did not exist. They are corrected, and `test_list.py` now fails CI for any other.
- An outage is excused only while the README lists its bug. Only `one-down-one-rebooted` is left.

### Where the check itself was wrong

Three runs reported an outage that was the check's own doing, and one demand had to follow a fix.

- **`volume move` failed twice under forced splitting,** with the true message that the volume was being spread as fast as it was moved. The check now takes that
  message's advice. It pauses the planner and its own splitting client, and the second move must succeed.
- **A restarted acceptor did not resume.** The check made each cluster as root, and then ran the nodes as other users, who could not open root's resume records.
  It now removes those first. Only the very last run, with 14 faults, had that correction. In the runs before it, the first acceptors could not resume until a simulated reboot had removed their records.
- **An acceptor whose votes came to no harm may now serve at once.** A garbled sector or an old file may miss the votes. So after those faults the check demands
  silence only if the machine has also rebooted, which it does half of the time. The answers are judged either way, and a disk that was wiped or rolled back must always be silent.

### What was not covered

- Commits after c5afbf25, and the ordinary layouts after 01f39c53. Six of those ran only on 565947c9: `default`, `shards-tls`, `five-rows`, `mixed-settings`, `heavy` and `one-tree`.
- The times of D20 to D25 and D27. The check allows 10 to 40 s, and a loaded machine could not judge less.
- The Go client, backups to a bucket, and an upgrade from release 0.1.0.
- Forged messages, diverging replicas, `Q` bad disks in a column, and a monotonic clock that runs fast.
- The memory bounds, except in the layout `tenants`. No troubled backup ended with an error, so only killed ones tested that a failed backup cannot be restored.
- Real machines. A power cut is a file system that is shut down without a flush, and a reboot is a remount.
- The promises for which the list says "None" under "Outside check". Their Rust tests exist, and some of them were read beside the promise, but none was run here.

## An independent check of f377b237 and 565f0fbd

No run lost an acknowledged write or ran one twice. One wrong result was found in f377b237, and is fixed. One outage remains in 565f0fbd.

| Run | Calls on f377b237 | Faults | Calls on 565f0fbd | Faults |
| --- | --: | --: | --: | --: |
| The outside check, in shortened runs | 1,380,594 | 363 | 2,501,212 | 429 |
| Three zones with healing | 37,004 | 21 | 178,367 | 25 |
| Full quotas and collection | 61,887 | 107 | 108,977 | 114 |

Both commits ran `upgrade-in-place` from 766c1b1c, `aimed-tls`, `aimed-tree`, `bad-memory`, `bucket`, `grid`, `imports`, `mixed-settings`, `plain`, `relays`, `resuming`, `salvage`, `sidecars`, `slow-tree`,
`spread` and `streams`. Only f377b237 ran `bad-links`, `restored-machines`, `tenants` and `upgrade-tree`. Only 565f0fbd ran `times`, which met all 132 expectations. A killed leader cost 9 to 12 ms, and a frozen one 101 to 119 ms.

The last row is a throwaway driver. Its writers raced at full and nested quotas in split directories, mostly in anchored sessions with random anchors, while nodes were killed, frozen and wiped.
Each refusal and count had to fit the use that the overlapping writes allowed, and the judge objected whenever it was given limits that were off by one. Other clients carried leased files between
volumes, overwrote them and deleted subtrees, while up to four collectors ran. On 565f0fbd it judged 33,875 refusals and 201,893 dead files.

### Breaches

- **`collect_forget` could succeed and forget nothing,** if another collector had forgotten its page's last file. aa162e1c fixed that, and both the reproduction and the driver pass on 565f0fbd.
  By a reading of the fix, a receipt is tied to its volume's name but not to its cluster. So one from another cluster could forget up to 1,000 files that no page listed.
- **A large rename on slow disks can outlast the 30 s that `slow-tree` allows** (D12, D17, D36). This is open. It takes the layout's worst draw, which is 500 files and syncs of 1,100 ms, and the directory stayed whole.
  With that draw forced, 565f0fbd took 25.7, 27.3 and over 30 s, and f377b237 took 25.0, 25.3 and over 30 s. It is not new, since 766c1b1c took 24.6 s once and over 30 s twice.
- **Recoveries took over 2 s** (D24) on f377b237, while the machine's load average was 80 to 160. `aimed-tree` failed so once, after `resume_on_recent_image`, and two restarts of a whole cluster left gaps of 13 and 16 s.
  The load is the likely cause, but that is not proven. On 565f0fbd that fault passed, and `times` was normal 0.3 to 0.4 s after such a restart.
  With 30 nodes on four cores the gap was still 3.2 to 4.2 s, of which 1.5 s were the outage itself.
- `bad-links` met the known bug `lone-vote-beside-a-slow-disk`.

### False alarms

The driver first counted a nested directory's own name as an excess. It also gave anchored sessions to `gridlog pipe`, which refuses their IDs, and then went through gateways instead. That run is not in the table.

### What this check left out

- The other layouts, `lifecycle`, `interface` and `outages`. Real machines, large clusters, large shards, and a rolling upgrade to the next release.
- Snapshots between checkpoints. Small journals made checkpoints frequent, but nothing counted such snapshots.
- A power cut during a restore, which its background syncs would need. Backups were only restored and judged.
- How long a full quota pauses deletes, and `min_age_s`.

## An independent check of 442d5617, for release 0.2.0

No run lost an acknowledged write, ran one twice, or gave a client a wrong answer. One bug was found, in `gridlog restore`.
The standard was [the list of promises](../tools/outside-check/promises.md), B1 to B8 and D1 to D110. The runs shared eight cores of a machine whose load average was 17 to 150.

| Run | Promises | Calls | Faults |
| --- | --- | --: | --: |
| The outside check, in shortened runs | B1 to B8, and those that the list gives for its layouts | 1,012,157 | 214 |
| Streams, with TLS | D88 to D92 | 30,521 | 53 |
| Three zones of 30 nodes with healing, transactions, the trash and `pipe --in-flight` | D95, D96, D101 to D105 | 167,371 | 29 |
| Full quotas beside imports, and dead files, on 21 nodes and on 30 with `fan_out = 0` | D13, D16, D99, D106, D110 | 10,541 | 44 |
| Copies from replicas whose disks keep filling | B7, D31 | 27,628 | 59 |
| Python's event loop, and 25 watchers of one volume | D18, D45, D107 | 133,320 | 21 |
| Receipts between two clusters, two volumes and a restored copy | D110 | 3,691 | 0 |

The layouts were `upgrade-in-place` from 766c1b1c, `aimed-tls`, `aimed-tree`, `grid`, `imports`, `mixed-settings`, `relays`, `resuming`, `salvage`, `sidecars` and `spread`.
The aimed ones include the Go and Python libraries. The last five rows are throwaway drivers.

- **Quotas.** 393 imports stopped at a quota, and each stop fitted the use that the overlapping writes allowed. The judge objected to every set of limits that was off by one. All 47,590 dead files were reported.
- **Copies.** Nine rebuilds went on across a source's checkpoint 18 times, by `copies_continued`. With its peers frozen, each copy then listed every acknowledged file, and `gridlog verify` passed.
- **Python.** It gathered up to 10,000 creates at once, and 6,854 calls were cancelled. The watchers got 402,486 changes, which were exactly the files that existed, in order.
- **Receipts.** None of 1,011 from elsewhere forgot a file that its page had not listed.

### Breaches

- **A restore succeeded although a sync had failed.** The case `restore-is-cut-short` failed so, and its variant for a host passed. Failing the syncs one by one showed two that are ignored, in each of three rounds: that of the record
  of a restored acceptor, and that of its folder. A power cut might then lose that record, which was not tried. 52dc48cb is the fix, and this check did not run it.
- `aimed-tls` met the known outage `one-down-one-rebooted` once.

### Seen, and not explained

- The runs with imports at full quotas were slow. They had about 2,400 writes acknowledged in 45 s of faults, and 387 and 515 attempts were in doubt, with a timeout of 1 s.
  In 15 s without faults the driver made 2,071 writes with imports and 3,209 without, and 2,874 with imports on 565f0fbd. Those are single runs on a busy machine, so they neither show a regression nor rule one out.
- After a restart of all 30 nodes, health was `ok` again only after 12 to 15 s. When service returned was not timed.

### Changes to the drivers

The manual now says that `collect_forget` forgets a whole page or nothing. So the driver demands that a page goes only if no different page with one of its files was also given, which excused 38 of 579 calls.
It still demands that every dead file was in a page that was given, and that the queues end empty. Nobody else has read that change. Two runs did not start, because the driver wrote a setting twice.

### What this check left out

- Every commit after 442d5617. Those change how pages are joined, how shared watchers are woken, how pings count as congestion, and the restore.
- All promises of time, and the memory bounds. The other layouts, `lifecycle`, `interface` and `outages`.
- The planner's new choice of cuts at real sizes. Ranges moved only by `auto-split stress` and by hand.
- Real machines, more than 30 nodes, and a rolling upgrade to the next release.
- A power cut during a copy that mixes checkpoints, and two clusters whose dead files have the very same positions.

Most of that check was then repeated on a build with the last fixes to pings and restores. It found no breach in 1,694,267 calls, and `restore` reported each of 111 failed syncs.
