# A replica that always catches up

A replica that was down for 12 s under 80,000 writes of 1 KB a second, 20 ms from the other nodes, fell ever further
behind once its peer had written a checkpoint. Three faults combined:

- The peer had deleted the journal that the replica needed, so the replica read from the acceptors.
- It had one fetch open to an acceptor, and the limit of 2 MiB on an answer counted the records of all four shards.
- It declined the peer's checkpoint, because the acceptors still had the log.

It also dropped every live slot while it loaded, and again with each page of a peer's journal.

## Options

**Keeping the journal.** Keeping a fixed amount at all times needs no messages, but every replica would always use that
much disk. Instead, replicas report their durable slot to their peers, and the journal is kept from the lowest report. The
report replaces the message `StillCopying`. The limit for an absent peer is four times the snapshots or the journal's
floor, since a state transfer is much quicker than replaying more. A journal that no longer reaches a peer's slot is
given up at once, so a dead peer costs nothing for long.

**The log's tail.** A spool file on the replica's disk would be a second journal, with its own format, limit and recovery.
It would hold the same bytes that the peer's journal already holds, and the peer keeps those while the replica loads. So
the replica only keeps its existing slot buffer filled, during a load and across pages of the journal. That adds no
memory to the stated bound. It does not cover a peer whose disk has no room for the journal that grows during a transfer.

**The acceptors.** A vote has one checksum, so an acceptor cannot read one shard's part of it from the disk without a new
format. It still reads whole votes, but only the shard's part counts towards an answer. The replica keeps up to 16 fetches
open to each acceptor, and lists the next range meanwhile. Giving all those to the disk at once would put 32 MiB of reads
ahead of a vote. A second thread for reading would race with the recycling of segments. So the acceptor queues them, and
gives the disk one load at a time, from each replica in turn.

**When to take a state transfer.** A threshold in slots does not work, since a slot may be 100 bytes or 500 KB: the replica
above was 1 GB of the log behind, and under the 4,096 slots at which it would have asked a peer. The replica now measures its
pace, which `status` needs anyway. If it would need more than 5 s, it asks the peer for the quickest way, and the peer compares
its snapshots' size with that of the journal which they would skip. The 5 s double after each transfer, so transfers cannot
starve a log catch-up that would finish.

Such a transfer is new in one way that matters for safety. Until now a replica copied a checkpoint only once the log had been
trimmed past it, when its disk counted for nothing, and so could be emptied if it was full or of an earlier placement. Now the
leader may be counting that disk as one of two copies. So the replica then declines or abandons the transfer instead.

## Numbers

*Before* is `949bdb3`. Both are release builds with TLS, run alternately on one machine with its data in memory. **The machine was
shared, at a load average of 60 to 120 on 32 cores,** and in most runs the cluster refused some of the load, at worst half. So
these show a difference in kind, and are no measure of the best pace.

The key-value cluster has 4 shards, and takes 80,000 writes of 1 KB a second. One replica, 20 ms each way from the
acceptors and its peers, is down for 12 s. The load goes on for 7 to 20 s after its restart. The pace is the time that it
covered, divided by the time from its start until it served, so it includes loading.

| Serves after, s | Before | After | Pace after |
| --- | --- | --- | --- |
| From the acceptors | over 35, over 30, 13.1 (with half of the load refused) | 2.9, 2.1, 2.1 | 5.2 to 6.7 |
| The peer has written no checkpoint | 21.7: it read the acceptors, being under 4,096 slots behind | 3.5 | 4.5 |
| 3 replicas, a million keys, the log trimmed | 6.9, 6.1, by a transfer | 5.1, 4.3, from the kept journal | 3.4, 3.8 |
| An empty disk, a million keys | 26.3 | 5.6 | 3.1 |
| 100 ms each way, 60,000 a second, a memory limit of 64 MiB | over 36 | 7.3, 7.3, by a transfer | 2.6 |

In the last row the process took 64 MiB at most, of the 192 that it may. With one volume of 4 million files under the main mix at
300,000 a second, no delay and 15 s away, the replica loaded in 3.3 s and then applied slots 4.8 times as fast as the log grew. The old
program had done as well there in a quieter run, since the lane is the bound.

So the replica caught up under load in every run, and **the aim of 5 times the log's pace is met only from the acceptors.** We did
not find the cluster's highest rate on so busy a machine, so these loads are not known to be 70% of it.

## What went wrong

The first version took 18.9 s in the last row. Two of its three transfers ended within half a second, and each time the
replica loaded its old state and waited twice as long to ask again. The likely cause is that a peer finishes the file that it is writing when it makes an
offer, and the replica gave up when it was told that a file had been replaced. It now asks once more, at once, and no later
run lost a transfer.

## What is left

- Of the last row's 7.3 s, 5 are the pause after the replica first declined the checkpoint, when it had not yet measured its pace.
- A peer that restarts gives up the journal that it had kept, since it would have to read all of it to index it.
- `status` gives no progress while a checkpoint loads.
