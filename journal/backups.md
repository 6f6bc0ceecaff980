# Backups

[Generations](generations.md) have replaced the leap of 2^42 positions that this entry describes.

All shards must be copied at one slot, while serving, in bounded memory.

The first idea was a record in the log at which every lane clones its partitions. A clone is free at
first, but copies a page for each that is written while it is being uploaded, so a slow bucket could
double a replica's memory. It was not built.

A checkpoint is already a set of files of different slots and a journal that brings them to any later
one, and a replica already lends both to a peer. So a backup borrows them too, cuts every journal at
the same slot, and leaves the replay to the restore. The protocol gained one order and one answer. In
return a backup is up to twice the size of the state, and only a release that executes those commands
in the same way can restore it.

Parts are plain objects of 8 MiB, each with its checksum. Multipart uploads would have made fewer
objects, and left unfinished ones to be cleared up.

A restored log could have begun at slot 1, or at a first membership that begins at the backup's slot.
Either way a replica with an empty disk would replay the new log into an empty state, and serve it. So
the acceptors are formatted as if they had trimmed through the backup's slot, which is a case that
replicas handle already.

Carrying on from the backup's last position would have given out again the fencing tokens that the old
cluster issued after it. Positions leapt by 2^42, until [generations](generations.md) replaced that.

## Figures

With a load average of about 80 on 32 cores, in a development build: 5 million files on two shards,
under 200,000 operations a second, were copied to a folder in 2.9 s (472 MiB, by a process of 114 MiB),
and no request was refused. Restoring them to three shards of two replicas took 14 s and 428 MiB.

## Bugs

- A client without an admin's certificate "took" a backup. The cluster had just started, so the slot
  to reach was 0, every shard was there already, and no replica was asked. Nothing leaked, but a cluster
  restored at slot 0 would have had nothing trimmed. The test of certificates found it. The slot is now
  at least 1.
- A backup began by asking for the slots after 0. A replica whose first journal segment was still in
  use would have given them, though a volume moved to it is only in its checkpoint files: a backup that
  succeeds and cannot be restored. Found by reading. It now begins by asking for the checkpoint.
- A cached membership of an unknown version was taken for damage and ignored. It is now refused, and
  `cluster.toml`, which had no version, has one.

## Rolling restarts

Stopping each node in turn, and waiting until it is at work again, failed no request in the process
test, and needed no change. It also passed once with the client's retries of refusals turned off.
With the load generator, which does not retry, 40 of 701,000 requests were refused on a machine with a
load average of 100, and the longest gap was 200 ms. An earlier run that stopped a node every 2.7 s
without waiting, at a load average of 140, had a gap of 11 s and refused half of all requests. A
later review [traced it](bugs-found-by-review.md#the-gap-of-11-seconds).

## Backups of release 0.1.0

Several formats changed after 0.1.0: the membership, the common state, and the header of a snapshot.
A sample backup and its test were checked in before any of them, so that each change had to bring its
own conversion. The sample has a write that was refused because its session had expired. With the
default session term in place of the backup's own, the replay creates that file and the test fails.

A quiet sample has no queued commands in its checkpoints, so a second was taken amid renames between
shards. A shard that is out of memory does not fit in a small sample. That was checked once by hand:
four backups of 0.1.0 under load, two of them with full shards and about 100,000 entries, were restored
by both releases. Every entry had the same ID, version, size and time in both.
