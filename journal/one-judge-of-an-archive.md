# One judge of an archive

`status`, `prune` and `restore` each decided for themselves what an archive could restore, and each took what was missing for good news.
A missing hash was a match, a missing segment was the end, and a missing record of a membership was no change. `archive/judge.rs` now decides for all three.

## What proves a restore

Every object is read from one replica. The only evidence from two is the state hash that the archiver stores when two replicas report the same.

| Option | Why not, or why |
| --- | --- |
| Compare a hash before the slot, as before | There is none just after a base, or while the peers are down, and those are the moments at risk |
| Mark a base when its replica is found to have diverged | It needs an archiver that runs at that time, and misses a journal that is wrong in a replica that is right |
| Have the archiver replay each base | It would need the memory of a shard, and the state machine |
| Replay beyond the slot, to the next agreed hash | Chosen. The snapshots are taken at the slot, and the replay goes on in the same lanes |

Beyond the slot the hash of the log is compared too, since a later delete can hide a wrong entry from the hash of the state. The first hash after the base is compared for the same reason.

A hash can be missing for hours, so a search reads four segments in a row, then those at powers of two, and the last. It can miss a short stretch of hashes. That errs towards a refusal, or towards the line that says that only one replica vouches.

## Unproven bases

`status` could have shown their moments with a warning. Then a restore of a moment that it had just shown could be refused, in the second after any first base. So it leaves them out, and exits with 1 only if they are the newest.
`prune` goes by the same windows, so it keeps the last proven base for as long as later ones are unproven.

## Holes

The shards' journals always end at different slots, so slots beyond the newest are normal. It is a hole if every owner has some, or if any are over 30 s later. From 3 s on, `latest` says how much it leaves out. A refusal from there on would have raised the alert whenever one shard caught up after another.
A listing of a folder that grows can miss one segment and have the next, so a hole counts only if a second listing has it at the same slot.
A gap before the last window is shown, and is no failure: nothing can tell it from an outage, and nothing could mend it.

## A wrong guess

The old code skipped hashes from while a shard followed partitions, in the belief that those cover the followed partitions. With that rule, 13 of the simulator's 100 archives never reached the present: each had an unfinished move,
and a base from during it. `Lane::digests` covers only the partitions that a shard holds, so the rule was deleted, with its planted bug. Its test now asserts the opposite.

## Left as it is

`status` does not replay, so it can offer a moment whose base is wrong. A restore of it fails, or falls back.
