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

`archive run`, `status`, `prune` and `--at` are written, in the commit `fb3ee98a`, which is in the history but whose changes are not in the tree. `git cherry-pick` brings them in.
It has had no independent review, which is why it was left out. It adds the question `Follow` to format 6, and so must be merged before that format is released, or move behind the next.

**A base is a backup of one shard.** The design had a base of checkpoint files alone, with rules for a file that is later than the slot and for partitions that it had not saved. The existing copier already
keeps both rules, by copying the journal up to a slot that it may raise. So a base is an ordinary manifest with one shard, and `plan` only asks how far it reaches. The price is that a base repeats, uncompressed, the journal
since its replica's checkpoint. A record of a membership is a manifest with no shard, so both have the manifest's version and checksum.

**A base must name the epoch that is in force at its slot.** The membership that a node gives may be out of date. So a base is kept only if a replica that has passed its slot is in that epoch, or the next epoch is known to begin later.

**A reader lists bases, then segments, then memberships.** A single listing could see a segment and miss the membership that was stored just before it. A restore also compares the replayed epoch with the planned one.

**LZ4** was chosen without a measurement: it is written in Rust, and its decoder takes the bound on the unpacked size. The segment has a version, so another can follow.

**A state hash is used only if no move was under way since the base.** A replica's hash covers the partitions that it follows, which a replay lacks.

## What remains

None of the aims has been measured: the loss when everything is killed, the cost of archiving, a store that is down for 60 s, and the time and bytes of a restore.
The archiver follows all shards on one thread, with one upload at a time for each. It lists the whole timeline at its start, and `status` does so on every call.

Before it is merged:

1. Have the archive's commit reviewed, above all `plan.rs`, `moment.rs`, `prune`, and the stored layout, which later releases must read.
   With a journal floor of 64 KiB, one run showed a gap in a shard's journal although an archiver was following it, in the test that kills a replica and moves a volume. The replica's bound of four times its state would explain that, but
   it was not confirmed. That test now has the default floor.
2. Run the archiver in the simulator, and compare restores at random slots with the oracle. `Archiver` takes any `Source`, but `run` makes a `Remote`, and `new_plan` and `now_ms` use the real clock and randomness.
   `link_records` uses tokio's timers. Plant each naive rule as a bug: the tests of `plan` and `moment` should catch theirs already.
3. Add a replica's test that `Follow` takes no hold, and keeps the journal through checkpoints. Add fault cases for a shard that is added, drained or removed, a cancelled move, a replaced or diverged replica,
   a log that begins again, a pruner that is killed, and a full store. Add a case in which nodes, sidecars and gateways of release 0.3.0 refuse the new keys, which one trial by hand showed of its nodes.
4. Add metrics and an alert for an archive that is late. `archive status` has the figure, and could print it for a text-file collector.
5. Test `prune` and a long listing against a real S3 server that the tests install. They use `s3s-fs` inside the test's process, with deletes forbidden.

After it:

1. Begin docs/backup.md with three runbooks, each followed by a test: the site is gone (with how tenants keep their keys), a tenant wants yesterday, and an auditor wants a listing.
2. Build `export --from`, `rollback`, the floor on the age of dead files, and `revive`. [The model of a rollback](prototypes/rollback_model.py) has their rules. `Timeline::manifest` and `Manifest::share` give the shards to replay.
