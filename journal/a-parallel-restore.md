# A restore on more than one core

## The problem

A restore of 12 million files used one core, and took seven times as long as the disk needs for one copy.

We guessed that loading was to blame. It was not. A profile over time of a restore of 4 million files (a backup of 202 MiB, to three
replicas, on a memory file system) showed four phases:

| Phase | Seconds | Cores |
| --- | --- | --- |
| Checking and copying the backup | 0.4 | Under one |
| Loading the snapshots | 0.4 | Two to three, of four |
| Replaying the journal | 1.3 | About 1.3, though each lane has a thread |
| Writing the new checkpoints | 1.0 | One |

The last phase encoded each large partition again for each replica, and waited for each file's sync in turn. The audit before each snapshot,
which came later, added two more passes for each replica.

## Options

| Option | Result |
| --- | --- |
| A thread for each replica, each encoding for itself | It keeps three times the work, and uses three cores at most. Not built |
| Encode once, into all the replicas' files together | A folder has one draft at a time, so a shard would write one partition at a time. Not built |
| **Encode once into a scratch file, on all cores, then copy to all replicas at once** | Chosen. It costs one more copy, without a sync |

The staged files take the place of the old shard's files, which are now deleted first. Each is checked against a sum as it is copied,
or a bad disk could alter it and the replica's own checksum would vouch for the damage. Bundles had that gap before.

## Figures

The same backup, restored to a virtual disk. Builds without link-time optimization, alternately, on four cores of a machine whose load average
was about 150, so the CPU times are the better guide:

| | Seconds | CPU-seconds |
| --- | --- | --- |
| Before | 16.4, 18.1, 16.9 | 6.8, 6.8, 6.9 |
| After | 7.8, 7.8, 7.5 | 5.5, 5.5, 5.6 |

## What is still serial

One partition is encoded, and its journal replayed, by one thread, so a backup of one unsplit volume gains only from the single encoding.
Old shards are restored one after another, to bound memory. Replay uses at most eight lanes, and waits for all of them after each part
of the journal. Nothing was measured on more than four cores.

A later check restored 4 million files in 1,000 volumes (224 MiB) to a virtual disk, on four cores of a machine with a load average over 100.
It took 4.4 and 4.2 s, with 6.3 and 6.2 CPU-seconds. So a restore uses about 1.5 cores there, and not all four.

## Waiting less

A profile over time showed where the other cores went. The restore synced each of 250 scratch files, and then each checkpoint file, one after another.
Its lanes met after every part of the journal, and a part often had work for one lane only. Last, it formatted its nodes in turn.

Scratch files are now never synced. Checkpoint files are synced in the background through the descriptor that wrote them, since a file that is
opened again may not report an earlier write error. Lanes meet once in 64 MiB, there are four for each core, and nodes are formatted together.

4 million files in 1,000 volumes (236 MiB), to three replicas on one virtual disk, on an idle machine, before (`179eab31`) and after (`229d5bc9`):

| Cores | Seconds, before | After | Cores in use, before | After |
| --- | --- | --- | --- | --- |
| 4 | 2.74, 2.86, 2.86 | 1.55, 1.54, 1.60 | 1.5 | 2.4 |
| 32 | 2.75, 2.63, 2.88 | 1.34, 1.45, 1.47 | 2.0 | 3.6 to 3.9 |

The changes were not timed one by one. What remains serial is the journal of the busiest volume, and the copying of files, which has one thread for each replica.
