# One volume's past: a listing, a rollback, and a floor

## The problem

In a trial of 0.3.0 a tenant overwrote 500,000 files. Giving it yesterday back took a restore of every tenant, two exports and a script, and afterwards the queue of dead files named the contents of
490,000 live ones. The only listing of one moment was that of a restored cluster.

A first design had the collector skip deaths from before a rollback. [A small exhaustive model](prototypes/rollback_model.py) refuted it: the reaper queues files after their delete is answered, so those deaths count,
and live contents are erased. The model also refuted reviving a row of any age, judging its age only at the vote, a higher floor that takes rows back, and reviving a row from before a restore.
Each of those rules is now a planted bug. Snapshots in the cluster were rejected, since changing 5% of the files at random copies most pages.

## A listing

`Past` replays shards as a restore does, and keeps the partitions in memory. The command then sends them the queries that a client would, so it knows nothing of the store's layout.
It replays the home's shard, asks it for the volume's holders, and replays only the shards that have those.

## A rollback

Both trees are held by ID. An entry of the past is *settled* once it has its old name in a settled directory, and never moves again, so a target's path is always right. If its name is taken, it first comes beside it
and the two are exchanged. That costs three writes for a replaced file, and nothing leaves a name before its successor is at hand. Writes go in rounds, and a round leaves out a move that is below another of its moves.

The trash does not show what is inside a deleted directory. So such directories return first, under a temporary name, and are read. Newer ones are opened only if an old file is missing.

**Wrong guess: a rollback can be undone exactly.** What it brought back is older than any later moment, and only newer IDs are deleted, so those entries stay and are named. An old ID may have come from another volume, and nothing says so.

An independent review found three faults, each now a test. A newer file stayed although its predecessor had found room in the second pass. Former data was revived after overwrites had been turned off, which leaked the present data.
One directory beyond 4,096 bytes ended the whole command.

## The floor and revivals

**The floor is a variant of `Collection`,** so it reaches new holders in the vote that already tells them to collect, and no checkpoint has a new field. The ratchet is the `ctime_ms` of each queue's own record, as in the trash.
A plain `collect_set` keeps the floor, since a store that turns collection on at each start would otherwise take it away.

**A revival is a create or a `set_attr` with one more participant.** The design had the row's data travel in a vote. Here the client sends the data, and the row's partition only says until when that row with that data is young.
That fits the field in which an undelete has its expiry, so no vote changed its layout, and quotas, memory and the feed use the existing rules.

The metrics of the trash and the dead files come from a command, and not from the replicas, since a volume's parts are on several shards. It asks each holder of each volume once.

The namespace's tests of revivals catch all seven planted bugs. The fault cases passed 60 of 60 runs, but their controls were not run.

## Revivals in the simulator and the outside check

**The model has no queues,** since where a row lies depends on the layout. So it takes a revival's row on trust, and accepts any `not_found`. A second pass counts the deaths of each ID and its data, and at every point of the
timeline lists all that a collector could be told. A revival needs a death that no listing has had, and no listing may have more than have died. It would not notice a revival that is wrongly refused, which the
scripted tests do. The clients take rows from the oracle, whether they are young, due or being revived by another. It is a world of its own, `--tree --revivals`, so that no existing seed changes.
100 seeds made 1,326 revivals, and found no fault. Three planted bugs were tried on 16 seeds: `row-of-any-age-is-revived` failed 1, `revival-needs-no-row` 3 and `revival-keeps-its-row` 10.

The outside check rolls a second volume back, whose files are overwritten and deleted for good, while a collector runs. Every other floor ends at about the time of the rollback. No listing may show contents that the collector was given earlier.

## Measured

All on two cores of a busy machine, which also ran the cluster of one shard with one replica, and with the development profile. Each is one run unless two are given.

| | Time | Aim |
| --- | --- | --- |
| Export of 10 million files from a backup of 542 MiB | 8.9 s, and 23.0 s with `--ids` | 60 s |
| Rollback of a million files that were deleted for good | 34.1 and 41.1 s | 60 s |
| Rollback of a million files from the trash | 46.6 s | 60 s |

The aims are for a cluster of 100 million files, whose shard takes longer to replay. [They are met there too](archive.md#measured-at-the-size-of-the-aims). `--ids` builds a JSON value for each entry, which is most of its time.
A rollback's own thread took 12 to 15 s of CPU, so it would not go below that on more cores. A million *replaced* files take three times the writes, and were not timed.

## A rollback beside each feature

The first fault case lets writers, collectors, splits and a move race with rollbacks. What meets what is left to chance there: its move goes to a random shard, which half of the time is the volume's own.
It had no watcher, full memory, full quota, second volume, `collect off --force` or restore.

`rollback-meets-each-feature` **holds the rollback where a feature can do most harm:** it has read the tree, the trash and the dead rows, and has written nothing to the files that are judged.
A library that is loaded into the command stops it before it first sends their directory's name. A sleep would depend on speed, and a relay would have to stand in front of every node.
Two writers and two collectors of the example store run throughout, and one file is really erased before the floor is set.

| While it is held | What must be out of reach in the end, beside the erased file |
| --- | --- |
| A watcher begins to keep a copy, which must end equal to the tree | Nothing |
| A quota is made full, or the volume's memory is | Nothing, once there is room |
| Files are leased, or are written by the tenant. Those writes must survive | Nothing, in a later run |
| `rm -r` of the directory, or the trash expires | Nothing |
| The volume moves to the other shard, and the directory is split | Nothing |
| A second rollback runs from start to end | Nothing |
| The floor is taken away until the collectors have erased, and is then raised again | The dead file, and the former data |
| `collect off --force` | The same. Only what died until collection was on again may stay in the store |
| Files go to another volume, one of them from the trash | Those |
| Nothing, but the cluster is a restored one, whose files have IDs of the earlier generation | Nothing. The old cluster's backup is refused |

It found no fault. It passed 20 of 20 runs, four at a time on four cores of a busy machine, and takes about 35 s alone, mostly in waits. Its nearest wait used 13% of its bound.
One thing was news: a volume that is out of memory also refuses the rollback's *deletes*, since they go to the trash. So a rollback cannot make its own room there, as it can under a quota. It names those files.

## What remains

- `--assume-contents` is refused for any volume that collects. A volume that no longer reports overwrites may still have rows of them.
- The standby site is not built.
