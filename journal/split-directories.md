# How a partition holds a part of a tree

[The overall design](one-tree.md) says that a directory's names are divided into ranges, and that at
every log position the partitions together hold exactly the true tree. This entry is about the state
machine that does it. [Quotas](escrow-and-counts.md) have an entry of their own.

## The problem

The store of release 0.1 answers a `stat` in a few hundred nanoseconds, because a path that leads to an
entry needs no further checks. Splitting must not slow that down. It must also give exactly the errors,
in the same order, that one partition would have given, whichever partitions a client sends to.

## Where the layout is kept

| Option | For | Against |
| --- | --- | --- |
| In each directory of the store | No second structure | A directory is 96 bytes with none to spare, and checkpoints of 0.1 would need a second reader |
| A table keyed by path | Subtrees are ranges of keys | A rename rewrites the key of every split directory below it, in every holder |
| **A table keyed by the directory's ID** | A rename changes one row. The store is unchanged | A lookup for each write in a split directory |

We took the last. The store gained one idea, the placeholder: a directory's record with version 0,
which weighs nothing. It needed no flag for "split". A split directory always has limits in the store,
so only a directory with limits is looked up, and only in a partition that knows a split directory.

The home partition has a placeholder for every split directory, and knows the owner of every range.
That *is* the routing table. The same code moves a directory in the table and in a holder.

These are instructions for one operation five directories deep, counted by callgrind. Timings on the
shared machine varied by 30% between runs, far more than the difference.

| | `create` | `stat` | `list` of 20 | `set_attr` | `rename` | `delete` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6,214 | 1,702 | 2,366 | 5,679 | 11,187 | 5,466 |
| An unsplit volume | 6,371 | 1,632 | 2,378 | 5,744 | 11,683 | 5,556 |
| An unsplit directory in a split volume | 6,413 | 1,633 | 2,415 | 5,783 | 11,752 | 5,589 |

## Roles come from the votes

In release 0.1 the first participant of a rename was the source, and the second the target. Now one
partition may be the source's owner, the target's home and a holder all at once, and the client's idea
of who is what may be stale. Fixed positions would have needed a case for each combination.

So a vote is a list of facts, and each participant states those that it can know: "I own the source, and
this is its entry", "I hold this much below it". A pure function decides from all the facts. If a fact is
missing, everybody answers with the redirect that would bring it. A wrong or superfluous participant has
nothing to say, so a tenant can be allowed any route.

That function calls the same rules as a write in one partition. We cut each rule into the checks before
the quotas and the check for memory after them, so the order of errors is written once.

Each participant parses the command and decodes the votes twice, to tally and to commit. We did not
cache that, since a cache would be state to checkpoint. `examples/spread.rs` times all the
participants' work together, on a busy machine:

| | Time |
| --- | --- |
| A file's rename within a partition | 2.8 µs |
| Between two partitions | 6.8 µs |
| A directory of 10,000 files in 16 partitions | 91 µs |
| Of 10 million files in 16 partitions | 103 µs |
| Of 10,000 files in 256 partitions | 4.6 ms |
| Of 10 million files in 256 partitions | 4.1 ms |

The cost of a directory-wide rename grows as the square of the partitions, since each reads every vote.
At 256 that is 18 µs in each.

## Where the layout shows

We found two places in which it cannot be hidden.

- **Memory.** A rename within a volume never needed memory for the entry. Between partitions it does, and
  allowing it would let a tenant pour a volume into one full shard. It is refused as a rename from
  another volume is. A directory that arrives is always refused there, even onto an empty one that is
  larger. The comparison with the reference model caught our first rule, which let an empty directory through
  without counting its quota.
- **A full routing table** refuses a large rename as `overloaded`, or as `cross_volume` if
  [waiting would not help](attacking-one-tree.md#some-renames-were-told-to-try-again-for-ever).

A split is *not* refused for lack of memory, because it is how a full partition sheds data.

## What we got wrong

**We left the depth unbounded.** No code recurses, so we thought that depth was harmless. But a change to
one row updates the totals of each directory above it, and renames can nest 32,768 split directories. By
our estimate, moving or restoring such a chain would hold a lane for over ten seconds, and a tenant may split. Split
directories are now at most 128 deep, and one rename takes at most 4,096 to another home. That rename is
still by far the dearest command that a tenant can send, and it is charged only by its participants.

**The version stayed at 1.** Directories now move between volumes, which changes a command's result. But a
restore does not compare state hashes across versions, and we wanted that check for backups of 0.1. Their
journals are replayed under the old rule, an unsplit partition's checkpoint and digest are unchanged, and
nodes of 0.1 are refused by the wire version anyway.

## How it is checked

`check_invariants` states what must hold across all partitions at one position. The scripted tests run it
after every record, and restore every partition from its checkpoint there too. Two random tests add to them. One
compares every answer with an unsplit namespace while the layout keeps changing. The other overlaps
transactions, aborts them, repeats messages, and sends damaged commands to any partitions.
