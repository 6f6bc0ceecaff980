# Out of memory: who stops, and how the log is told

## The problems

An independent review found two, from outside.

**A late report stopped an empty shard.** A replica at its limit logged "this shard may not grow", and later "it may".
A frozen proxy leader held a copy of the first until after the second, and the shard then refused every create at
1.7 MiB of 16. It never recovered, by a rule that we had added on purpose. A replica that saw a stop which it had not
asked for assumed that a peer had less memory, and waited until the state was a tenth smaller than at that moment.

**One volume could take the whole shard,** and then every other tenant got `no_space`.

Our checks missed the first because the simulator only asks that replicas agree on a refusal, and they did. Nothing
asked that a shard with free memory accepts writes. The rule also lived in three flags, one of them inverted. We had
not thought of the second as a fault.

## What the log carries

| Option | Why not |
| --- | --- |
| No reports: decide from a size that is the same everywhere | The change feed's buffers differ between replicas, and so may the limits. It would make `size_bytes` part of every state machine's deterministic contract |
| Keep one flag, and ignore a report older than its last change | Any replica may then lift any stop. Two whose sizes or limits differ take turns, and each turn lets writes through |
| A stop is a lease that expires | Log time runs while a shard's replicas are down, so a full shard would come back open |
| **Each replica's newest report, added up** | Chosen |

A report says what one replica would stop, at which log time it measured, and what its limit is. The common state keeps
the newest of each member, and stops whatever any of them stops.

- **Late, repeated or reordered:** only a later measurement replaces a report, and one that took over 10 s is ignored.
  A replica that changes its mind supersedes a report that it has sent, even one that it never saw logged.
- **Restarted:** a replica compares its logged report with what it would say now, so it needs no memory of its own. A
  report from before the restart can still arrive within its 10 s. It then holds until the next measurement, which
  is at most half a second away, has been logged.
- **Dead:** while anything is stopped, replicas repeat their reports every 2 s, and a report stops counting when a
  peer's is 10 s newer. Peers go by the dead replica's limit, so it comes back to a state that fits.
- **Removed:** its report and its limit go with the change of membership.

The other records that may be logged late do no harm. A vote on a cross-partition transaction names its position, and
is ignored once that is settled. A session's renewal can only raise its floor. A late watch records changes for longer.

## Who stops

| Option | Why not |
| --- | --- |
| An equal share for each volume | A shard with one real volume and a hundred empty ones could use 1% of its memory |
| Two thresholds: large volumes stop at 90%, all at 100% | "Large" needs a size, and the second tenant takes the whole reserve from the third |
| **A volume may grow while it is under 16 times the free memory** | Chosen. It is how switches share a packet buffer. One volume gets 94%, the next 5.5%, and each leaves some |

The stop comes some milliseconds after the measurement, and the writes in between still run. With 32 importers and
a limit of 16 MiB, a volume that should stop at 15 reached 17 to 19. That takes the whole reserve, so the smallest
volumes may go on into a grace of up to 32 MiB past the limit. A larger burst went through that too, so bulk commands
are also [limited in rate](memory.md#holding-the-process-to-its-limit).

Our first rule for resuming was the old one alone: when the volume could grow under a limit a tenth lower. Beside a
volume that stays at 94%, a small one would then have stayed stopped even after deleting everything.
