# An archiver that keeps up

## The problem

The manual says that a lost site loses seconds. Independent tests lost 20 s or more to one slow replica, one lost request, one missing object or one move, and an archiver 80 ms away fell behind for good.
The follower did one thing at a time: it asked one replica for one page, and read nothing while it stored. Nothing said when it was late.

## Reading

A page's last slot is unknown until it has been read, so requests cannot simply be pipelined.

| Option | Verdict |
| --- | --- |
| Ask `Between`, as a peer does | A backup key may not, it takes a hold, and replicas of 0.4.0 would refuse it |
| Pages of 8 MiB | One connection's window is a few MiB, a replica's event loop would stall for each, and old replicas would not send them |
| Guess each page's end | Slots are uneven, and each wrong guess costs a whole further page |
| Divide the known backlog into stretches of a few pages, and read each in order | **Chosen.** It wastes about half a page for each stretch, and needs no new message |

These were judged by arithmetic, and only the last was built. The number of stretches goes by the round trip, so a near archiver reads one and wastes nothing.

Turning to the next replica whenever a round ends behind needs no measure of speed. But an archiver that is catching up would then give the slow replica a third of its time. So each page goes to the replica with the
least expected wait, and an overdue page is asked of a second. While it is behind, it halves what it remembers each round, or one old hiccup would keep it from the best replica.

While partitions move to a replica, its durable slot stands still and its journal does not. The follower then goes by the applied slot.

## Storing

Segments go in order. Uploading several at once would be quicker, but a site that died meanwhile would leave a hole, which a reader cannot tell from a lost object. A segment may therefore have 16 MiB, where it had 8.

The HTTP client sees progress, and could repeat a request that shows none. But the kernel's buffer hides the last megabytes, the simulator does not run that client, and it does not cover a folder. So the repeat is above it.
Repeats that pile up would share a thin link until none ends, so there are never more than two attempts, and the first is never given up.

## Memory

All shards draw on one fair semaphore of bytes. Pages that are read ahead leave a quarter of it free, or they could wait for ever for a first page that has no room.
With 64 MiB, an archiver of 16 shards peaked at 194 MiB as it caught up. With 48, and with each part of a base allocated once, it peaked at 155.

## Holds

We considered giving each hold a position, so that a replica keeps only what its reader needs. It would not have been enough: a hold on the snapshots that never ends also stops checkpoints. So the hold ends instead.

## Restarts

Keeping the journal for a minute after every load is simpler than a file of archives. But it costs clusters that have no archive, and does not cover a rolling restart during an archiver's outage.

## A new shard's first move

A shard whose first move begins before it has a base cannot be replayed across that move. We tried taking a base from before the move, from the files that its replicas keep until they have fetched the partitions.
With the archiver paused until the move had begun, that took no such base, and left a gap in three runs of three, where the code without it left none in three. We did not find out why, and left it out.

## Measured

On four cores of a busy machine, with the `quick` profile, once each. The bugs' own scripts gave these.

| | Before | After |
| --- | --- | --- |
| 80 ms away, 20 MB a second, after 30 s | 11 s behind | 1.0 s |
| The same at 47.5 MB a second | | 1.3 s |
| One replica of three at 12 Mbit/s | 23 to 27 s lost | 0.6 s |
| One unanswered upload | All of 20 s lost | Under 1 s |
| One deleted segment, 30 s before the end | 33.5 s lost | 0.4 s |

The archiver's CPU at 300,000 real writes a second was not measured again.

## The simulator

The archive's world now has distance, a slow replica, lost and stalled writes, and a thief who deletes objects. It looks up times under its jumping clocks, and demands a lag of at most ten rounds once the cluster is calm.
It found that a window of one slot offered a time which stood for the slot before.
