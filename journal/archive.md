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
The replica's two planted bugs for the archive were not tried either.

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
Without an archiver it read 15 MB in an earlier 6 s. **Whether this wins the 17% back has not been measured.** `scripts/archive-figures.sh cost` would show it.
