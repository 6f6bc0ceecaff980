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

## What a stopped partition refuses

At first it refused new names and nothing else. An independent review filled a volume with names of 6 bytes and then
renamed each to 255. Under a limit of 64 MiB, replicas reached 624. Leases, attributes, quotas and the key-value
store's swaps could grow a stopped partition too. We had listed the operations that add an entry, and our test
asserted that the others go on. Nothing measured a partition after its stop.

| Option | Why not |
| --- | --- |
| Count every entry at its largest | A record may take 82 bytes and a name 255, so most of the memory would be reserved and never used |
| Two stops: new entries first, and all growth at a higher threshold | The second stop needs the rule below anyway. Before it, a stopped volume takes the reserve that was left for the others, and each stop overshoots by the time that its report takes |
| An allowance, counted from the size at the stop | It is new state in every checkpoint. When it is spent, renewals must still work, so it too needs the rule below |
| **Refuse what makes the entries larger, and count in advance what cannot be refused** | Chosen. It needs no state and no new report |

The [rule](../docs/namespace.md#space) compares names and packed records, which are the same on every replica. A lease
is counted at its longest, 26 bytes, and a date at 6 bytes or more. So renewing a lease or lowering a size adds nothing
that was not counted. Versions are the exception. Reserving their 8 bytes would cost every file 7, to guard against
one byte after 127 writes to each file and a second after 16,383.

The price is that a full volume grants no new leases, and that raising a size fails when it needs another byte.

Looking for memory that `size_bytes` did not see, we found four more kinds:

- **Quotas, and the second copy of a directory's long name,** are now counted.
- **Deleted directories** keep their places in the table. A volume that had made and deleted 1,000 was counted at 182
  bytes, and held 128,000. They are now [given back](#deleted-directories).
- **Separators** outlived the long names that had needed them. Twenty long names, moved through a directory, made
  480,000 bytes of entries take 688,000. A removal now shortens the separators beside it, and the test holds the tree
  to a third more than its entries. Our first attack showed nothing, because its leaves were joined again and lost
  their separators. Sparse leaves were no problem: a page's allocation follows its contents.
- **The key-value store's table** never shrank. A page now halves when it is under a fifth full.

These are bytes asked of the allocator. We did not measure what the allocator itself keeps after such churn.

A journal of release 0.1 must be replayed under the old rule, so the flag that commands are given became an enum with a
value for that release's stop. It is encoded as the flag was, because that release's logged votes contain it.

## Sharing the rate of bulk commands

That limit was first one budget for the shard, first come, first served. It was also charged for commands that it refused,
and for those of stopped volumes. An independent review sent imports that added nothing, to a volume at its quota, and
another volume's 12 small imports went from 32 ms to over 15 s.

| Option | Why not |
| --- | --- |
| Charge what a command really added | Only the lane that ran it knows, so refusals would depend on lanes |
| A budget for each volume | The total, which is what protects the memory, would have no bound |
| A budget for each tenant | Without TLS there is only one |
| Shares among the partitions in debt, and a reserve of half the budget | Tried. The first to ask got 72% against a second, and a burst passed the tested bound of 5 MiB |
| **Equal shares among the partitions that ask, and a small reserve** | Chosen |

What a partition is admitted becomes its debt, and each interval repays one share. A refused partition counts as asking, so the
others make room for it in the next interval. Until then a reserve of an eighth of the budget admits partitions that want
little (64 KiB under the least budget). Small commands are no longer counted.

It has three costs. A share that is not used is lost, so one small importer halves a large one's limit while it runs. A tenant with
many volumes gets many shares, and eight can empty the reserve. And while a limit is in the log, every lane reads the headers of all
the shard's commands once more, and decodes those of over 455 bytes. We did not measure that.

## Deleted directories

Our first fix counted their free places in `size_bytes`. Two tests failed, and we loosened them. An independent review
showed that they had been right. A volume that had deleted its 1,000 directories was counted at 128,188 bytes, against
188 when it was new. Only a `mkdir` would use a place again, and a stopped volume refuses that. So deleting did not make
room, until the replicas were restarted.

| Option | Why not |
| --- | --- |
| Free a chunk of the table once all its 170 places are free | One directory in each chunk keeps it all |
| Move the last directory into each place as it is freed | Its subdirectories name it as their parent, and finding them means reading all its entries. One large directory can be made to move again and again |
| **Compact the table when free places take a sixteenth of the contents** | Chosen. One pass over the table corrects the parents, and reads no files |

The size is again a function of the contents, and both tests are as they were. The price is a pause in the volume's lane,
and that its lookup hints start afresh. In one run of the development build on a busy machine, the longest pause was 4 ms
with 100,000 directories, 57 ms with a million and 248 ms with five million. It comes only after deletes have outrun
`mkdir` by at least one directory in sixteen.
