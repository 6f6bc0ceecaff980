# Independent tests of 0.4.0, and of its first fixes

Three independent tests of about an hour took release 0.4.0. Seven of 15 to 30 minutes then took the fixes. All ran on four cores each of a heavily overloaded machine, so none judged a promise about time.
Each find has a page in `bugs/`.

## Release 0.4.0

| Part | Finds | What held |
| --- | --- | --- |
| The log, voting and reads | Three that lose data | Seven checked records, with 690,000 calls and 149 faults. Three more with writes beside 150 rollbacks. Eleven real reverts of a server under QEMU, each noticed within 2.3 s |
| Clients, and users' own state machines | Two wrong answers, one outage, five others | 53,678 writes and 152,109 reads of an own machine, through faults and moves. 20,559 writes that followed leases |
| The operator's tools | One that loses data, three outages, six others | 21 restores of formats 3 to 6, 126 backups against a model, and 44 uneven restores |

The checked records did not cover every promise. They left out most of those about limits, keys, restores and times.

## The fixes

| Part | Finds | What held |
| --- | --- | --- |
| Import, export and floors | Six that can lose data, six others | 54 imports that were stopped and repeated, beside 6,017 renames |
| Format 7 and the clients | Two outages, three others | Four checked upgrades from 0.4.0, with 322,000 calls |
| The archive | Two that lose data, three others | About 390 slots and 50 times, across moves, prunes and an upgrade |
| Rollback | Three wrong outcomes, three lesser, three others | 1,900 rollbacks of 900 histories, and 138 that 0.4.0 had left half done |
| Keys | Two that gave a volume back, one outage | A mixed cluster with TLS. Release 0.4.0 read this build's frames and archives |
| Reverts, and the record again | One stuck process | Five checked records, with 515,000 calls and 109 faults |
| The fixes of those finds | Two that can lose data or give a volume back, one outage, two others | A checked record with 87,000 calls and 37 faults |

**The fixes of the last row's finds have had no independent test,** apart from the finder's own scripts.

## The changed tests

The same tests read the old tests that the fixes had changed. Most were as strict as before. These were not:

| Test | How it is weaker | What was done |
| --- | --- | --- |
| `partial-import-cannot-be-repeated` | It demanded the half-done import | It is an expected failure again |
| The simulator's upgrades from old formats | Three formats shared the seeds of two | It has 300 seeds |
| `an_archive_outlives…`, and the test of pruning | No replay across a move, and no check that segments go | A fault case and the test have those again |
| The oracle `check_takes_nothing_back` | An acceptor without a seat may take back any vote. The code needs only commands above the slot that its leader had committed | Nothing yet |
| `removed-key-returns-through-a-stale-node UNREVOKED=1` | It no longer shows that the new `ca.pem` ends the key | Nothing yet |
| `waiting-txn-starves` | Its set-up accepts a tenth of the answers. It still fails on 0.2.0, in six runs of seven | It stays |
| The rollback's test of a full quota | It no longer has a directory's quota refuse a replacement | Nothing yet |
| The restores of the outside check, and of `old_folders.rs` | They always give `--assume-contents` | The refusal has tests of its own |
| `replicas_keep_a_bounded_journal` | It writes for up to 60 s where it had 12 rounds, so nothing bounds the journal's size | Nothing yet |

Nobody else has read the change to `a_removal_revokes_its_key…`, whose last file now keeps a mistyped name, since nodes remember it.
Nor has anybody read the change by which the simulator calls a backup that replays to another state a disagreement. The test kit's planted flaw had come to show there first.

## Leads that nobody has followed

- **Reverts:** a restart between losing a seat and catching up. A revert of a sidecar's host or of an archiver.
- **Archives:** a truncated segment probably passes `status`. Hosts may restore from another base than `init` did. A time that the clocks passed twice may go unnoticed in a partial listing. The key-value store and streams across moves.
- **Rollback:** under quotas, 2 of 51 random histories left a live entry under a staged name, with status 1. Labels that are cut to 100 bytes. Tenants' keys, full shards, an undo to a moment that had staged entries, a dead upload that is revived among the uploads, and a late `quota_set` on a directory that was made again.
- **Import:** a killed import's command that lands late. A volume that is emptied, deleted and imported again gets its files again.
- **Keys:** a `granted:` line for an administrator seems to take nothing, silently. A stale gateway with a stale sidecar may give advice that names a taken volume's paths.
- **Format 7:** 150 shards, wide commands through sidecars, and renewals at a gateway that is short of memory. `changed_rules.py` lacks the rules for full shards, wide records, deep renames, streams and expected leases.
- **Clients:** one with a timeout of 0.3 s could not finish a rename for 120 s, in one record of the fixed build.
- **The operator's tools:** `restore --grid 1x1` leaves healing on. `member add --name admin` is accepted. A refused `grid reshape` under `up` leaves its acceptors behind. `member drain --host` of one container seems to drain all with its boot ID.
