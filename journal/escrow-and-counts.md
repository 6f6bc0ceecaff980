# Exact quotas over many partitions

## The problem

A quota on a split directory limits a sum over hundreds of partitions. It must be exact, both in what it
allows and in what it refuses, and nearly every write must stay within one partition. The load generator
also sends 20,000 `quota_get` a second, and sets limits all the time.
[The overall design](one-tree.md) chose escrow and counts. These are the decisions within that.

## Escrow is a local limit

The starting design kept an amount of escrow for each split directory, which a write would decrease and a
delete increase. It also needed a flag for a directory that is over its limit, where freed room must not be
used again.

We store the holder's *share*, which is its usage plus its escrow, in the field where an unsplit directory
has its limits. The check that every write already makes then spends escrow, with no new code on the hot
path. The flag is not needed either: a share of zero leaves no room however much is deleted.

The price is that usage which moves between holders must take its share along, or a rename would free room
in directories whose usage it does not change. A share of zero must stay zero when that happens.

## Reservations

A rename's target votes before it knows the size of what will arrive.

| Option | Votes for a file | Why not |
| --- | --- | --- |
| Reserve nothing, and always ask again | 3, in two turns | Another trip through the log, with the locks held |
| Lock the directories that have quotas | 2 | Every write in a volume would wait |
| **Reserve 1/256 of the free room** | 2, or 3 for a large file | |

Hundreds of renames may be undecided in one directory. At 1/32 each, 500 would leave a ten-millionth of the
room. At 1/256 they leave a seventh.

A write that finds a reservation in its way is told to try again. It is never refused for it, and never waits.
A `quota_set` would be told so for ever under a steady stream of renames, so it is sent again as a
transaction that locks the subtree.

## How much to grant

A fixed grant is too small for a directory of 100 million files and too large for a quota of 1,000. A
fraction of the room that is left is enormous where there is no limit, and the first `quota_set` would then
have to pause every holder.

So a holder wishes for as much as it already uses, and the home partition grants at most the room that is
left, divided by four times the holders. The granted total stays near twice the usage. Creating 50,000 files
in one holder asked the home partition 7 times, and replacing all of them asked it 0 times.

When escrow runs out, hundreds of writes find that out at once. The holder notes the wishes that it has
outstanding, so only the first of them asks for more than it needs. The home partition could not tell these
apart, since it does not know whether a request was made before or after its last grant arrived.

## Counts

One count for each directory at a time is not enough of a bound: with 200 holders and a trip of 1 ms, one
directory would cost 100,000 records a second. So all the directories that are wanted share a round, and the next
round waits a millisecond for each 8 holders that this one asked. With 20,000 requests a second on two
directories of 200 holders, a simulated second took 8,879 messages, and no more than 30 ms of requests were ever waiting.

Each directory's count ends by itself, so a dead holder delays only the directories above it.

Nothing keeps the last count. A transaction waits for the first that is positioned after it began to wait,
and the result is handed to it. That one rule makes `quota_get` linearizable, and makes a refusal true at a
position where the write held its locks. A rename of the directory sends its waiters back to their paths.

## What we got wrong

**A rename blocked itself.** The target's owner reserved room in advance for a directory that turned out to be
split, whose room must all come from the home partition. If the directory would just fill the quota, the
reservation was the missing room, and the rename was told to try again for ever. The random comparison passed
32 seeds, and found this within 400. The owner now gives the reservation up first, in one more vote.

**The pause ran down twice as fast as we meant.** A state machine has no timers, so the home partition waits by
sending itself messages. Each was counted as a millisecond, on top of the time that had passed, and the test
above took 15,475 messages. Now one counts only if log time has not moved.
