# Mending what two reviews left open

[One review](bugs-found-by-review.md) attacked real processes, and [another](attacking-one-tree.md) read the design of one
tree on many partitions. Both left findings that the documents merely admitted. This entry records how each was mended, and
what still remains.

## Empty partitions

Failed writes to all 65,536 partitions left about 90 MiB that no limit counted.

| Option | Why not |
| --- | --- |
| Count them as state for good | One tenant could stop the others' volumes for ever |
| Forget them | An older snapshot on disk would come back at the next restart |
| Drop them at a slot that all replicas agree on | It needs a record in the log, and results are not swept at agreed slots either |
| **Keep 40 bytes in place of each** | |

Those bytes say when it last changed, and hold two counters that can affect a later result. So freeing changes nothing that
the log can see, and each replica does it during its own sweep. A partition is empty if its checkpoint equals that of a new
one. Size and digest are not enough: a home partition remembers when its volumes stopped being spread, which is in neither.
Until it is freed, its memory is charged to the tenant whose stored results keep it.

We first counted the overhead of every partition. Six tests of exact sizes failed, and only a client that may create any
volume can make many small partitions that are not empty. So those are still not counted.

## A spread volume passed for many small ones

A full shard stopped its largest partitions. The rule leaves a seventeenth of the limit free beside one partition, and
almost nothing beside hundreds. And a small volume stopped whenever it shared a partition with part of a large one.

Stopping every partition of a large volume would have mended the first fault and made the second more common. So a report
now names *accounts*, and the state machine says which account a command is charged to. An account is named by a partition,
so the report's format is the same. A command is decoded for this only while something is stopped, or if it is bulk.

It has one price. A command that waits for a lock now keeps the permission that it had when it was logged, since the
record at which it goes on has no command to name an account.

## One directory at two paths

After an uneven restore both copies of a half-renamed directory had one ID. A test split both, moved them to one
partition, and stopped it.

| Option | Why not |
| --- | --- |
| Check at each vote | A participant learns the IDs from the others' votes, and by then they may have committed |
| Fence the volumes | One half-done rename would keep two volumes from ever being split |
| Renumber every directory | It changes the IDs in volumes that were sound |
| **Find the IDs that are at two paths, and renumber those** | It takes 16 bytes a directory during the restore |

Half of a volume's creation or deletion turned out to crash nothing, and a test now says so. Another restores 400 random
mixtures of positions and carries on with hostile transactions. It passed before the fix too, so it is a weak search for
faults that need two splits and a transfer. Only the written-out test found this one.

## Limits that showed in an answer

A large rename deeper than 128 names answered `cross_volume`. The limit was there because each change to a split directory
walked all its ancestors, so a chain cost the square of its length. Changes to the totals now climb together, and pruning and
grants visit each directory once. Renames at 2,048 names, the most that a path can have, took 15 to 27 ms for all their
participants together on a busy machine. An answer about routes would have taken 4 MiB, so it now abbreviates paths.

A volume could not take a directory that brought it over 480 holders, and nothing ever lowered that number. The rename now goes
through with up to 964, and the planner merges back to 480. We did not make volumes share holders, since that would put the busy parts
of different volumes on the same threads.

Two cases remain, and [the documents](../docs/namespace.md#partitions) state them: a split directory that would end up beyond every
legal path, and over 4,096 split directories that the planner has reason to keep.

## A dead shard stopped operations that did not need it

Batchers already refused requests for a dead shard, but the session retried them on the same route until they timed out. It
now hands back those whose route came from the cache. Checking every one with the home partition would have turned a dead
shard's whole load onto that one thread, so each cache checks two a second. A write that is already in the log must wait: the
client cannot know that the dead partition did not run it.

## Forged votes

Only a replica can log a vote, but clients' names and numbers travel in votes. A new fuzz target sends any commands on any routes,
with their votes and messages. Its smoke test found no panic; it has not had a long run.

A malformed vote, or two owners for a path, now makes every participant answer `invalid`. A participant also checks its own share of
a write to an entry or of a rename before it applies it, as release 0.1 did. The same test now covers both engines. A well-formed
lie about a split directory can still stop a replica. Members are trusted, so we left that.

## Wide transactions are paced by each batcher

This was reviewed and not changed. Each batcher admits up to 36 MiB at once from a tenant, and a replica's own reports come too late to
stop a burst. So the peak is bounded by the number of batchers that a tenant can reach, and not by the replica's limit. Under a small
limit, four batchers would be enough to pass the bound on the process. This is from reading, and was not measured. The mend would be a limiter
in the shard's logged state, like that for bulk commands, whose refusals become aborts.
