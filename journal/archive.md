# Narrow keys, a host's share, and an archive

## The problem

A trial of 0.3.0 as a storage provider would use it failed no call, and still found it unfit for customers' metadata.

- When the site was destroyed, all 1,042 writes since the backup were lost.
- Every host of a restore replayed every shard, and read the backup twice. Three hosts that kept 116 to 270 MB took 7.2 to 8.1 s each. For 2 billion files on 30 hosts
  that was estimated at two hours from a store that gives 10 Gbit/s.
- The nightly backup's key was an admin's. It deleted a volume in 35 ms, and its permanent delete of 200,000 files left no audit record.
- A backup was refused during any move between shards.

A first design was refuted in several places by [a small exhaustive model](prototypes/window_model.py), and by runs of 0.3.0. One folder for all clusters splices two histories, since a restored
cluster uses slot numbers again. Taking the shards from the objects, and not from the placement, misses a shard that nobody archives. A base with one file from after the slot restores a
partition from the future. Asking a replica for its journal once a second made it keep all that fitted: its folder grew to 1,621 MiB while its peer's had 97. Repeating `Spoiled` stopped all trimming.

## Keys

**A read-only key can send no command.** The design had an exhaustive match on the file service's operations. But the log already keeps commands and queries apart, also for the logged reads of split directories,
and a query cannot change state. So the rule is one line in `access.rs`, and holds for streams, for the key-value store and for a user's own machine. The gateway has a key that may write, so it checks for itself.

The first version also denied sessions to such a key. Each mistaken write then took its whole timeout to say `denied`, since a client keeps trying to open its session. So a read-only key may have sessions.
A backup key may not, and its writes still wait.

**Each kind has its own title in the certificate.** Release 0.3.0 refuses a title that it does not know.

**Every recursive delete is recorded.** We first recorded only those with `permanent`. An independent review showed that a plain one is just as permanent in a volume with no trash, which is the default.
It also restored 16 backups host by host, across moves, salvages and other counts of shards, and tried both keys directly, through a sidecar and through a gateway. It found no loss and no escape.

**The audit record has a bound for tenants.** Until now only administrators could send a write that is always recorded. A tenant can send permanent deletes as fast as any others, and would fill a batcher's disk.
Refusing them beyond some rate would break programs that work today. So each batcher records 10,000 an hour for each name, and says when it stops. A recursive delete without the flag `permanent` is
not recorded, although it is just as final in a volume without a trash: a batcher cannot know whether there is one.

## A host's share

A host replays the old shards that own any of its partitions, which is one rule for any placement. The manifest's placement chooses them, and the replayed one is checked against that choice.
The pass that only verified is gone, since the replay verifies each part anyway. Every host still lists the parts and compares their sizes, so an incomplete backup is refused everywhere.
The first version asked for each part's size by itself, and failed against a test's store that has no `HEAD`.

## The archive

**A base is a backup of one shard.** The design had a base of checkpoint files alone, with rules for a file that is later than the slot and for partitions that it had not saved. The existing copier already
keeps both rules, by copying the journal up to a slot that it may raise. So a base is an ordinary manifest with one shard, and `plan` only asks how far it reaches. The price is that a base repeats, uncompressed, the journal
since its replica's checkpoint. A record of a membership is a manifest with no shard, so both have the manifest's version and checksum.

**A base must name the epoch that is in force at its slot.** The membership that a node gives may be out of date. So a base is kept only if a replica that has passed its slot is in that epoch, or the next epoch is known to begin later.

**A reader lists bases, then segments, then memberships.** A single listing could see a segment and miss the membership that was stored just before it. A restore also compares the replayed epoch with the planned one.

**LZ4** was chosen without a measurement: it is written in Rust, and its decoder takes the bound on the unpacked size. The segment has a version, so another can follow.

**A state hash is used only if no move was under way since the base.** A replica's hash covers the partitions that it follows, which a replay lacks.

### What an independent review found

The first version (`fb3ee98a`) gave no wrong state, by reading or in the simulator. It had these faults.

| Fault | Mend |
| --- | --- |
| `status` took the greatest time of any segment for the newest moment. One leader with its clock ahead made a dead archiver look well until that time came | It takes the time of the last segment, and at most the time at which the store got it |
| `status` took the newest moment of all timelines, so a rehearsal's archiver hid that the real one had died | `--max-lag` and `--metrics` go by one timeline, and demand a choice |
| A store that refused at once was tried again every 250 ms, and each attempt at a base holds the replica's files for 3 s. So that replica made no checkpoint until its disk filled up | A failed attempt is followed by a rest of two holds |
| A base from a replica that was later found to have diverged stayed the newest for up to a day, and every restore of it failed its hash | A divergence is a reason for a new base |
| No state hash was compared after any move, until the shard's next base | Only a hash from while that shard followed partitions is skipped |
| `status`, each host's restore and the archiver's start listed everything. Two days of 16 shards are 2.8 million segments, or 2,800 requests in a row | A segment's name begins with its last slot, and a base's has its slot. So a reader lists from one base on, and falls back to the whole if that has no plan |

**The gap with a floor of 64 KiB** was the replica's bound. It keeps four times the larger of its snapshots and its floor, here 256 KiB. That counts padding, and every save is padded to a page of 4 KiB.
The archiver reports what it has *stored*, which is a second or two behind, and one import in that test wrote more than the bound. Once the next slot has gone, a replica keeps nothing for that reader.
A test of the replica now shows both halves. With the default floor the bound is 2 GiB, or 34 s of one shard that takes 300,000 writes a second. We left it, since an operator who lowers the floor asks for small journals.

**The simulator** runs two archivers and a pruner on one store, which fails each at a random request. The first write that fails takes effect. It copies the store at random moments, and restores a slot of a window
against the oracle, with a bias to the ends. It has a world of its own, so that no existing seed changes. It does not cover a log that begins again, a change of format or `--at` with a time.

Of the twelve planted bugs, ten fail within 30 seeds, which all pass without a bug. The other two fail tests of the crate: `archive-compares-a-followers-hash` needed a new one, and
`prune-counts-from-now` had one that nobody had tried it against. All were planted by hand, and not by `run.py`.
[The other rules](#each-naive-rule-as-a-planted-bug) were planted later.

**MinIO** is the real server, from conda-forge. Debian has only Ceph's gateway, which needs a whole Ceph cluster.

Still open: a base from a replica whose divergence nobody has found yet is believed, if the restored slot is so near that no agreed hash lies between them.

### Measured on two cores

On two cores of a busy machine, which ran everything. The aims are for 100 million files and 300,000 writes a second, which the next section has.

| | Size | Result |
| --- | --- | --- |
| Lost when everything is killed, with MinIO | Two shards, about 30 writes a second | 0.2 to 1.2 s in 20 runs |
| A store that is down for 60 s | The same | No gap and no refused write, in 5 runs |
| The archiver, to a folder | Four shards, 4 million files, 10,000 writes a second | 0.41 to 0.47 s of CPU in a run of 15 s, and 71 to 74 MiB. The journal took about 124 bytes a write |
| The replicas' CPU in those runs | | 8.5, 9.3 and 9.3 s without it, and 9.5, 9.2 and 10.4 s with it |
| The writes' p99 | | 36, 39 and 41 ms without it, and 43, 43 and 44 ms with it |
| A host's restore | One of those shards | 0.7 to 1.9 s. The host that was traced read 43.5 MB, of which about 38 MB were its own |

The replicas' cost and the p99 are within the noise of such a machine, and do not show whether the aims of 3% and 10% are met. The archiver's 3 µs a write include its polling. If they did not, one thread would end near 330,000 writes a second,
so the full peak may need a process for every few shards. A host also reads the last few segments of every other shard, for their state hashes.

### Measured at the size of the aims

`scripts/archive-figures.sh past`, `cost` and `loss`, once each, on 32 quiet cores with one disk, at the state of `63c9154a`. The cluster had 100 million files in four shards of two replicas, with TLS.
The load was the main mix at 1.305 million a second, which has 300,000 writes. MinIO ran on the same cores, with its bucket in memory and no added delay.

| Aim | Result | |
| --- | --- | --- |
| At most 5 s lost, in 20 runs of 20 | 0.4 to 1.0 s in 19, and 3.8 s in the first, while it was still catching up after the outage below. Those 20 killed only the archiver, which leaves the store as the loss of the site would. Killing everything, once, lost 0.5 s | Met |
| Under 512 MiB | 154 to 185 MiB | Met |
| Under 10% of the p99 | The writes' was 17, 23 and 17 ms with it, and 542, 56 and 785 ms without | Not judged |
| Under 3% of throughput | Offered 3.9 million, the cluster carried 2.05, 1.89 and 2.01 with it, and 2.48, 2.35 and 2.33 without. At the aim's rate its nodes took 16.1 cores with it, and 15.1 without. The archiver took 0.35 | **Missed: 17%** |
| A store that is down for 60 s | One window, and no refused request. Those 60 s were archived in the next 30 | Met |
| A restore in 60 s | 9.5, 42.7, 9.2 and 11.6 s for a host of each shard, one at a time with all the cores | Met |
| Each host reads at most 1.2 times its share | 1.02 times, of 1.8 to 2.8 GB | Met |
| An export of 10 million files in 60 s | 44 s for 14.1 million entries, with IDs | Met |
| A rollback of a million in 60 s | 51 s from the trash, under that load | Met |

The first bases took 26 to 37 s, for 6 GB. We did not find out why one shard's restore took four times as long as the others'.

**The trials without the archiver were no fair baseline for the p99.** Two of the three refused requests, and we do not know why. Each began as soon as the one before had ended, whereas one with the archiver first waited
for it to catch up. The replicas also went on keeping journal for it, and the host withheld 174 of 4,544 CPU-seconds in that run. The 85 s around the store's outage had a p99 of 112 ms.
The next attempt should rest equally before both sides, and begin with trials that no archiver has preceded.

**The archiver read every byte from the disk.** In overload the nodes used *fewer* cores with it, 15 against 18, so they were waiting for something. A replica drops each save of its journal from the page cache as soon as it is synced.
So the journal's thread fetched it again for the archiver, with no read-ahead, from the disk that the acceptors sync, and saved nothing meanwhile.

Now the newest segment, of at most about 32 MiB, stays in the cache once somebody has read to its end. In one run each of 6 s that wrote 22 MB, a followed replica read 47 MB from its disk before, and 23 MB afterwards.
Without an archiver it read 15 MB in an earlier 6 s.

### Where the archiver's CPU goes

On four cores of a busy machine: two shards of two replicas with TLS, a million files, 60,000 writes a second, and a folder in memory. These are milliseconds of CPU in trials of 6 s, without the one trial in which bases were taken.

| | Without the archiver | With it |
| --- | --- | --- |
| The archiver | | 342 and 401 |
| The replicas' event loops, which encode and encrypt its pages | 2,710, 2,790 and 2,766 | 2,936 and 2,986 |
| Their journals' threads | 362, 421 and 354 | 427 and 376 |

The cluster took about 18,000 in all. So **the cluster pays about 1.3% of its CPU, and the archiver takes 2% more** on whatever machine it runs. The limit is about what the replicas pay: each byte must be read, encrypted and sent once.
CPU therefore cannot explain 17%, which supports the guess that the disk did it.

| Change | What it gained by itself |
| --- | --- |
| A third of the archiver's samples were page faults, since the allocator gave its buffers back every second. It now keeps them while it is busy, as a node does | 230, 250 and 240 ms became 200, 200 and 190, for two archivers side by side on one journal, with the allocator's delay set by its variable. It took 3 MiB more |
| A segment is no longer copied and hashed once more for each upload | Not measured alone. All hashing was 5% of the samples |
| The first cache was dropped at the end of each segment, before the archiver had read that end. An archiver that had fallen behind then stayed on the disk. Now up to four segments stay, and each goes once it has been read | A followed journal's thread read 1.5 MB of 53 from the disk before, and 0.6 of 50 afterwards, in one run each. Earlier runs of the old rule read up to a quarter |

**Wrong guess: LZ4 would be the largest part.** It is 1% of the samples, since the slots are packed already and it skips what it cannot compress. A handshake for each status is about 3%. Copies are 12%, and we left them.

### Measured again

`scripts/archive-figures.sh cost` now lets the archive catch up and rests before *both* sides, and pauses the archiver for a trial without it. It prints every trial, with the archiver's and the store's cores apart.
It ran once at `b5957c5a`, with 100 million files on 32 cores and `PAIRS=3`. The first bases took 21 s and 5,306 MiB, the archiver needed 117 MiB, and nothing was refused at the lower rate.

| | Without the archiver | With it |
| --- | --- | --- |
| At 1,305,000 a second: writes' p99, ms | 21.4, 31.3, 11.0 | 12.3, 12.7, 12.7 |
| Reads' p99, ms | 11.1, 15.2, 7.7 | 8.1, 8.8, 9.0 |
| The cluster's cores | 16.75, 15.97, 16.16 | 16.25, 16.19, 16.23 |
| The archiver's and the store's | | 0.15, and 0.20 to 0.23 |
| Offered 3,915,000: thousands answered a second | 2,837, 2,958, 3,244 | 2,955, 2,603, 3,028 |
| The archiver's and the store's cores | | 0.34 to 0.36, and 0.42 to 0.47 |

**In overload the medians are equal, and the means differ by 5%,** where the loss had been 17%. The trials of one side differ by more than that, so they cannot show a cost of a few percent, or rule it out.

## Each naive rule as a planted bug

The design has 21 rules. Thirty-six bugs were added for those that had none, and each was seen to fail a check that passes without it.
To spare as many builds, all were compiled into one copy, each behind a variable of the environment. `run.py` itself was not run on them.
A bug that only real processes show names its one test or fault case, since all the tests of the command line would take minutes for each.

| Rule | Planted bugs | Caught by |
| --- | --- | --- |
| 1. Only add objects | `archive-bases-share-parts` | `replicas_keep_a_bounded_journal_…` |
| 2. Timelines | `clusters-share-a-timeline`, `logs-share-a-timeline`, `reader-guesses-the-timeline`, two `foreign-…` | `each_log_of_each_cluster_has_a_timeline_…`, `a_segment_from_elsewhere_…` |
| 3, 4. Plans, and moves | Eight `archive-…` from before | The simulator, and the tests of `plan` |
| 5. Following | Two `following-…`, `archive-asks-one-replica` | The replica's `archiving`, `a_replica_that_lacks_a_slot_…` |
| 6. Bases | `archive-waits-for-a-base`, `archive-copies-without-rest` | `a_base_holds_up_no_segment_…` |
| 7. Agreed hashes | `archive-believes-one-hash`, `archive-compares-a-followers-hash` | `only_a_hash_on_which_two_replicas_agree_…`, `a_state_hash_is_compared_…` |
| 8. `--at` | Four `time-…`, `each-host-takes-the-latest` | The tests of `moment`, `hosts_restore_the_slot_that_init_chose_…` |
| 9. Pruning | Three `prune-…` from before | The simulator, `pruning_counts_back_…` |
| 10. `status` | `status-trusts-the-leaders-clock`. That it reads only the store has no bug, since the command has no cluster to ask | `a_clock_that_was_ahead_…` |
| 11. Generations | `generation-is-guessed`, `latest-is-taken-while-it-grows` | `a_new_cluster_is_made_only_with_a_generation_…`, `an_archive_outlives_crashes_…` |
| 12. Never trust the comparison | `rollback-writes-unguarded`, `rollback-makes-missing-files` | `rollback-meets-each-feature`, `what_cannot_return_is_named_…` |
| 13. A trash, the same volume, and deletes last | `rollback-needs-no-trash`, two `rollback-takes-…`, two `rollback-deletes-…`, `rollback-leaves-neither-file` | `it_needs_a_trash_…`, `any_history_is_undone_…`, `what_cannot_return_is_named_…` |
| 14. Changed data | `rollback-assumes-contents`, `contents-are-assumed-beside-a-collector`, `rollback-leaks-the-present-data` | `what_cannot_return_is_named_…`, `former_data_returns_only_if_…` |
| 15 to 18. The floor and revivals | Seven from before | The namespace's tests of revivals |
| 19. A restore warns | `restore-ignores-a-low-floor` | `the_remains_of_each_volume_are_shown_…` |
| 20. The backup key | Three `backup-key-…` | `a_backup_key_copies_replicas_…` |
| 21. Read-only keys | `read-only-key-writes`, `gateway-writes-for-a-reader`, `reader-takes-a-writers-name` | The three tests named `a_read_only_…` |

Rules 2, 5, 6 and 7 needed new tests, which run the archiver beside a model of three replicas in simulated time.
**`following-keeps-no-journal` had never been tried, and its test passed with it.** A spent file keeps its name until it is reused, so the test found a file that nobody had kept.
A new test compares lifetimes: 246 slots while the archiver lacks the file, and 55 once it has it, or with the bug.

## What shows each requirement

| Required | Shown by |
| --- | --- |
| A host restores only its own shards, but never of an uneven backup or one of 0.1 | `a_host_reads_only_its_own_shards_…`, `every_shard_is_replayed_unless_each_can_be_restored_alone` |
| A backup waits while a move makes progress, and otherwise fails | `a_backup_waits_for_a_move_to_end`, `a_backup_fails_if_a_move_begins_meanwhile_and_stands_still` |
| A backup key, and read-only keys | `a_backup_key_takes_backups_and_nothing_else`, and rules 20 and 21 above |
| Permanent recursive deletes are in the audit record | `a_recursive_delete_is_recorded_at_any_depth_and_by_any_key`. A tenant has [a bound](#keys) |
| `archive run`, `status`, `prune` and `--at` | `an_archive_outlives_crashes_and_a_move_…` with a folder, and `site-is-gone` with a bucket |
| A unit, metrics and an alert | `.ci/monitoring`, which has systemd verify the units and promtool fire `GridlogArchiveLate` |
| Compression, with a version and a bound | `a_segment_from_elsewhere_or_of_any_claimed_size_is_refused` |
| `export --from` | `an_export_from_a_backup_is_what_the_cluster_gave_then_…` |
| `rollback`, and `--dry-run` | `any_history_is_undone_through_the_trash_…`, `a_dry_run_changes_nothing_…`. No test looks at the progress bar |
| The floor, `revive` and their metrics | The namespace's tests of revivals, the simulator's `--tree --revivals`, `rollback-erases-live-contents`, `the_remains_of_each_volume_are_shown_…` |
| A restore gives one slot, or fails with its cause | The simulator's `any_slot_of_an_archive_restores_to_the_state_that_the_cluster_had`, and `every_plan_from_every_subset_…` |
| A damaged, missing, foreign or half-written object gives no wrong state | `a_segment_that_is_altered_or_missing_gives_no_state`, and rule 2 above. The simulator fails archivers and pruners at any request |
| No write waits for the store | `a_backup_key_archives_to_a_bucket_that_stalls_…`, `store-is-down-for-a-minute` |
| Nor does trimming | `replicas_keep_a_bounded_journal_…`, `an_archiver_that_keeps_up_holds_neither_…`, `refusing-store-stops-checkpoints` |
| Each naive rule is a planted bug | [The table above](#each-naive-rule-as-a-planted-bug) |
| Rollback beside every feature, with the example store at work | [`rollback-meets-each-feature`](rollback.md#a-rollback-beside-each-feature), `rollback-loses-a-stores-contents` |
| A real S3 server | MinIO, which `tools/fault-suite/install` fetches, in `site-is-gone`, `store-is-down-for-a-minute` and `rollback-loses-a-stores-contents` |
| An independent review of each step | Those of [the keys and shares](#keys), [the archive](#what-an-independent-review-found) and [the rollback](rollback.md#a-rollback) |
| Three runbooks, each followed to the letter | `site-is-gone` for the first, with a tenant's old key, and `rollback-loses-a-stores-contents` for the other two |

The standby site was not begun.
