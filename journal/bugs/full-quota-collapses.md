# A full quota collapsed a split directory

**How it showed.** Creates arrived faster than deletes made room under a split directory's quota. The surplus creates were neither granted nor refused, and waited for seconds. The quota stayed exact.

**Causes.** There were three, and the last two showed only under nested quotas.

1. A refusal needs a position at which the quota is full. Room that a delete frees in one partition takes trips through the log to reach a create in another, and more is freed meanwhile.
   So no such position came. No protocol can make one without delaying the deletes.
2. A write that waited for room in one directory kept its escrow in the others. Two such writes could each hold what the other waited for, and both were told to try again.
3. A write that waited for a split directory kept the last room of an unsplit one inside it. Other writes there were told to try again, though the outer quota would have refused them.

**Fix.**

1. Once a write has lost the room that a count found, the next count pauses the writes that free room. The count after that finds the quota full, and a further one ends the pause.
   A paused write waits as a transaction of its owner alone. A count now also starts after the votes that the last one woke, so it sees their grants.
2. A write that lacks escrow reserves it nowhere, and the home partition grants all its directories or none.
3. Such a write goes to the home partition, which refuses it if a count allows that.

All three apply from format 4. No answer depends on a pause, so it can simply run out after a second if a shard dies. We had earlier rejected pauses for depending on the home partition.

| Option, on paper | Why not |
| --- | --- |
| A holder gives freed room to its own waiting create | It does nothing if the deletes and the creates are in different partitions, as in a queue |
| A paused delete is told `busy` | With the directory paused half of the time, 1% of deletes would back off seven times |
| Every second count ends the pause | The deletes that were redirected last would commit just as the next pause begins, and spoil its count |
| Every write under a tight quota goes through the home partition | Exactness would then depend on every path that frees room, and grants would still race with deletes |

**Tests.** `one_tree/churn.rs` in the namespace's tests offers 12 creates and 8 deletes in each trip, to four holders. `one_tree/pauses.rs` has the ends of a pause.

| Trips that a write takes | Before | Median | p99 | Slowest |
| --- | --- | --: | --: | --: |
| One quota | Over 50, and rising | 1 | 8 | 10 |
| Seven split quotas on three levels | The same, also with only the first fix | 4 | 14 | 21 |
| Four unsplit quotas that add up to the split one around them | Not run | 1 | 17 | 31 |

On real processes, `quota-churn` alone at 10,000 a second ran once for each build, on four cores of a very busy machine. In eight ranges the old build refused 762 writes in 6 s, and so had no p99.
The new one refused none, and had a p99 of 59 ms against 11 in a whole directory.

**Cost.** A delete under such a quota may take up to about seven trips, where it took one. A whole directory answers every write in one, so a split one is still several times slower at its limit.
