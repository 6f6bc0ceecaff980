# One count of memory

## The problem

A replica promises to stay within a bound, and that a full volume leaves room for small ones. Independent tests broke the first in nine ways and the second
in several. Each was memory that was not counted, was counted at less than it took, or was promised twice.

## The rule

`Lane::measure` counts all that a replica holds or has promised, and a load holds no more than that.

| What | How |
| --- | --- |
| Partitions | Twice the size of their fields, charged to the largest account in each |
| Stream records | In blocks of one size, so that the count is what the allocator takes |
| The rows of files that will die | Reserved in advance, up to just under the limit |
| Notes on deleted volumes and streams | Counted. A partition with nothing else is *dormant*: it is kept as its checkpoint, and restored for each request |
| Results and changes in old snapshots | Dropped as a load reads them. A partition that shrinks is saved again |
| Results, sessions and the feed of a nearly full shard | Each keeps what it has, and may add only a part of what is left |
| Pages that deletes leave nearly empty | Not counted, but moved once the resident size shows them |

## What was rejected

- **Reserving every share.** A lone volume would get about half of the limit, and not 94%.
- **Shares that shrink with the free memory.** That was built first. One tenant's growth then put another over its budget.
- **Stopping growth by the resident size.** Deletes do not lower it, so one fragmented replica would stop its shard for good.
- **Compacting from within the store, as it deletes.** That needs no new method. But the survivors of deleted volumes see no deletes, and would never move.
- **Compacting by a checkpoint and a restore.** That serves any machine, but stops a lane for a whole partition.
- **Forgetting deleted streams unasked.** See [that bug](bugs/deleted-streams-fill-a-shard-for-good.md).

## What it added to the interfaces

No limiter is new. `Costs::reserved_bytes` is, because `size_bytes` cannot tell memory that is taken from memory that is promised, and only the first may use up the grace.
The part `Reclaiming` is new because a state machine cannot free its own partition, and does not know the resident size. All its methods have defaults, and none changes a result.

## The test of the kind

`random-mix-passes-the-memory-bound` runs a seeded mix for files and for streams. `full-shard-fails-its-upgrade` upgrades a shard that 0.2.0 has filled.
In one run each at a limit of 1,200 MiB, whose bound is 1,714, the peak was 1,457 MiB for files and 1,217 for streams, and the quiet tenant was never refused.
In one run for files at 3,000 MiB, the peak was 3,449 MiB against a bound of 4,285, and none of the quiet tenant's 5,020 writes was refused.
