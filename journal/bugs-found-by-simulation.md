# Bugs found by simulation

Seeds are those of the commit before each fix. Any change to a message or a timer gives a seed
another meaning.

## A new leader could never open its ballot

Seeds 2634, 3724 and 5366 of the first 10,000 made no progress after the faults had ended. A leader
had restarted, and knew less of what was committed than its predecessor had told a proxy. It asked
that proxy to recover those slots, and the proxy, knowing them to be committed, dropped the orders
in silence. The leader took ballot after ballot, for ever. The proxy now answers that they are chosen.

## Removing a replica could lose its shard

Seed 13820, with no disk at fault. The leader checked that the remaining replicas held everything
up to the trim point, and removed one. The other leader, which had been paused, was still in the
old epoch, and trimmed further on the last report of the replica that had gone. No replica had the
slots between.

Forbidding a leader to trim until its ballot has opened would close most of this, but a full disk
can need trimming before a ballot can open. So the change now pauses the log until enough of the
remaining replicas have *every* slot of the epoch on disk. That waits for one sync of their journals.

## A degraded shard could lose its second copy

Seeds 15390 and 2816. A replica could be removed with fewer than `Q` caught-up ones left, as long as
it looked no better itself: silent, say, or behind. One damaged disk then lost the shard. At first I
blamed the simulator's budget of bad disks, and made it count new replicas as empty ones. The
second seed had no new replica. The exception is gone, and the budget is as it was.

## A missing image read as an empty partition

Seed 16398: two replicas ran different commands first on one partition. In the middle of a
compaction the partition had moved from its pack to a file of its own, which only the next base
would name. That file was then lost, and the replica loaded without complaint. A pack now names the
partitions that it leaves to other files.

## Reads multiplied between a batcher and a replica

Twelve of 10,000 seeds ran for seconds instead of milliseconds, once news of a membership could be
withheld. In the one examined (10260), a batcher of the old epoch sent reads to a replica of the new
one, which sent them back, at once and without end, and every duplicated message multiplied them. A
batcher that has heard of a later epoch now holds its reads until it has the membership.

## Their tests

| Bug | Test |
| --- | --- |
| A ballot never opened | `a_proxy_tells_a_leader_that_knows_less_that_the_slot_to_recover_is_chosen` |
| Both removals of a replica | `a_replica_cannot_be_removed_while_the_others_are_down_or_have_less_on_disk` |
| A missing image | `a_snapshot_that_goes_missing_before_any_manifest_names_it_is_noticed` |
| Reads multiplied | `a_read_that_was_sent_back_waits_for_the_membership_and_does_not_bounce` |

## A damaged seal hid the write after it

Seed 2719 failed once during the speed work, and passed again after unrelated changes had shifted its
random draws. That cleared nothing, so we read the trace. A byte of a seal was damaged while the
acceptor ran. It then synced a promise, and a power cut took that write's own seal, which is not
synced. Recovery saw a bad frame with no seal beyond it, took it for a torn tail, erased the promise
and called the disk whole. Without `trust_disks` that is an old disk, which elections allow for. With
it, a confirmed vote could have been lost.

A seal says nothing but where it is, and no other frame is as short. So a gap of exactly that length
before a good frame is now read as a seal. The test is
`a_damaged_seal_does_not_cost_the_write_after_it_even_if_that_one_loses_its_own`.

## A grid that came back to life

In seed 1194775 a column of two, with `Q = 2`, had one seat given to another acceptor. Later the one
that stayed was rolled back to before the change, the one that had left was wiped, and everything lost
power. The two never got the new membership, elected a leader in the old epoch and voted again in old
slots.

At first we found no defence: from inside, that looks like a first epoch with one restarted disk and
one empty one, which must recover by itself. We called it `Q` bad disks in one column, and made the
simulator's budget count a retired acceptor for longer.

An independent review agreed only in part: the two had been getting pings stamped with the later epoch
all along, so now an acceptor that is not a voter stays out of elections for ten patiences after such a
message, and with that alone the seed passes under the old budget. If they hear from nobody there is
indeed no defence, but [the guarantees](../docs/guarantees.md) had counted only an acceptor that had
*just* left, so this is a limit newly found, and is now stated as one. The new budget also refused too
much (faults that left the change on the disk, and columns that were only wiped), and now refuses only
a fault that leaves `Q` of a past column unaware of its end, not all of them empty.

We looked again for a design that closes it. Having an election from disks ask the replicas for their
epoch helps only until those replicas have been replaced too, and makes every power cut wait for them.
Giving an empty disk a new identity leaves the case of `Q` rollbacks. A mark that says "retired" is on
the disk that forgets. The guarantees now give the exact conditions, and why no protocol can do better.

Even that budget refused too much, and [hid a bug](reviving-a-grid.md). It has since been removed.

## Clients that stayed with a removed node

In seed 1606975 a node was removed while it was cut off, and every node that it knew of went too, so
nobody ever told it. Its clients got `unavailable` for ever: it answered their pings, and a client looked
for a newer membership only when pings went unanswered. Now a batcher that can reach no shard sends its
clients away, and a client that is sent away and finds no better batcher asks its seeds.

## The first million

`gridlog-sim --from 1000000 --seeds 1000000` at commit 71f8b01 took 25 minutes on 30 threads.
It reached every recovery path but
`divergences`, which only a broken replica reaches. Three seeds failed. Two are the entries above.
The third, 1844118, is the revived grid again: the only acceptor of a past grid with `Q = 1` was rolled
back to before it lost its seat. Nothing can defend that, and the budget now refuses it.

## The second million

`--from 2000000 --seeds 1000000` at commit 219b09b: 999,999 passed.
In seed 2697927 an empty replica waited 32 s before it asked its peer again. Its node had been paused,
the late answers to its pings had stretched its patience to the limit, and the wait was fixed at that
moment. The wait now follows the patience as it shrinks, and the seed passes.

## Two damaged disks, one of them long unnoticed

Seed 10759805 was the one failure in a million at commit 9a7cc37. A shard had two replicas, and `Q = 2`.
One had a file damaged at about slot 80, ran on unaware, and reported slot 161 as durable. The log was
trimmed to 151. After a restart it emptied its disk and copied its peer's checkpoint of slot 148. Before
it had the journal that follows, the peer was damaged and restarted too. That one emptied its own disk
to copy from the first, and so destroyed the last copy of slots 149 to 151.

That last step was a bug, and a replica now lends only once it has caught up. The test is
`a_damaged_replica_does_not_give_up_its_files_for_those_of_a_peer_that_is_behind`. With that alone the
seed still stops, but the damaged files are kept. So the budget changed too: it had counted the first
disk as good again at slot 80, and now waits for where the log ended when the damaged process did.

An independent review agreed that two disks were bad at once. The first lacked slots that had been
trimmed on its word, and its copied checkpoint was not even whole before slot 151. But the guarantees
said "all that it had before", which can be read just as the old budget read it. So this is also a limit
newly made plain: unnoticed damage counts, for as long as it lasts. The new budget asks a little more
than that, since the log's end may lie beyond the last report. It costs next to nothing: over 2,000 seeds
there were 5,415 damaged, emptied or rolled-back disks with the old budget, and 5,413 with the new.

A damaged replica also emptied its disk, journal included, when a copy began. Here that journal held
the three slots. It now keeps the journal, unless the disk fills or it restarts before the copy is
complete. Its damaged images still go at once: mixed with a peer's, they could pass for a checkpoint.

## A lock queue that backpressure never drained

Seed 906 failed `Progress` on an experimental branch from commit 7b6b3d2. A lock queue was still 3.2 s
long after 30 s of calm. The seed passed on later commits, but only because seeds run differently there.

Our first guess was the fault of 512d264 and 623a303, where a slow log hid the backlog. That was wrong:
replicas reported the backlog all along. But it is capped so that quiet clients are never refused, and
every client may send one request in each half timeout. The log carried 29 slots a second, and that
little, with the retries of requests that had timed out, kept the queue full.

To learn whether the later code had the fault, we copied its backpressure into the failing commit, and
switched it on only at 10, 20 or 30 s, so that the same situation arose first. All three times gave the
same outcome.

| Backpressure after the switch | Outcome |
| --- | --- |
| The later code, with the seed's several tenants | Passes about 5 s later, since replicas name the partitions and batchers refuse their transactions |
| The later code, made to treat them as one tenant | Fails as before |
| The same, with the first change below | Passes about 5 s later |

So the fault remained for a tenant that is alone. Random seeds could hardly show it, since each of
their clients is a tenant of its own. `simulate_transaction_overload` now builds the situation, and it
found two more faults. We ran it 180 times: with 100, 150 or 200 for `messages_per_second`, 12 or 24
clients, 2, 4 or 6 partitions, one tenant or many, and five seeds.

| Change | Runs that fail, of 180 |
| --- | --- |
| None | 85 |
| A queue longer than the largest backlog is named even for a tenant that is alone | 29 |
| It stays named for as long as its own length. It used to be forgotten after standing still for four timeouts, as it does behind another partition's queue | 11 |
| It is also named when a transaction joins it. It used to be measured only when it moved, so it could grow unseen for seconds | 1 |

The test, `a_lock_queue_drains_though_no_client_is_busy_enough_to_be_shed`, uses 200 messages a second,
24 clients and 6 partitions. There, seeds 0 to 149 pass, with one tenant and with many. The third change
has a cost: after a failover, or while a partition waits for a dead shard, its transactions are refused
as `overloaded` where they used to queue.

**One run still fails:** 100 messages a second, 24 clients, 4 partitions, many tenants, seed 1. A vote
takes 110 ms there, and some clients wait only 300 ms. Its queues are down from 9.9 s to 0.6 s when time
runs out, and a few clients are still retrying. Refusal is all or nothing, so each time that a partition
opens, the waiting retries enter at once. Admitting them at the rate of the queue would be better.

At commit 92debd9, before these changes, the 98,000 seeds from 1,000,000 all passed.

## Spare sessions

Seeds 10820 and 28232 of [the simulator with a tree](simulating-one-tree.md) made no progress after the faults, each at
the commit that was then current. In the first, callers asked for a session with `open_session` before any leader was elected.
The library resent the request, the batcher kept every copy, and each copy later opened a session for the whole TTL
of 90 s. Three calls left about 30 sessions that nobody knew of. One replica had so little memory that the tenant's
share was 32, so the tenant could not write until those expired. The second also ended with the tenant refused a session, and its share taken.

We had [known of such spares](what-tenants-hold.md), and had thought of them as one now and then. An outage makes
one for every resend, for all callers at once. The ordinary seeds never call `open_session`.

The library now opens provisional sessions, which last 15 s, and confirms the one that it is told of with a second
record in the log. That doubles the time that `open_session` takes. Closing each spare when its answer arrives
would have cost nothing, but a client that has changed connections meanwhile never gets those answers. The test is
`of_the_sessions_that_resends_open_only_the_one_that_the_caller_gets_is_kept`.

## Mistakes in the simulator itself

- It held a watermark against votes that were synced but not yet acknowledged, which an acceptor
  need not cover (14 of the first 500 seeds). A sync now counts from the moment that the acceptor is
  told of it. That also made the check for replies before their sync stricter.
- In seed 11128 every node that two clients had ever heard of was replaced, which no client can
  survive. Clients now also have one seed that names any present member, as a DNS name would.

An independent review agreed that both were mistakes, but found that each correction had let a
little go, and took it back:

- A vote that reached the disk just before a crash was never counted, since its acceptor was never
  told. A value chosen with its help was not held against later ballots. It now counts when the
  acceptor starts and finds it. (The version before the correction was never committed, so this was
  judged from its description.)
- The new seed always led to a present member, so a client that ignored the members it had learned of
  would still have passed. It now does so only for a client that knows no present member.

With both, the first 5,000 seeds pass.

## Two state transfers mixed on one disk

Seed 5050518, one of 70,000 fresh ones, ended with two replicas of a shard in different states. The code at fault is in release 0.1 too.

1. A replica with an empty disk copied a checkpoint of slot 161 from a peer. The peer died, and the replica gave the transfer up. But
   it had already passed the last chunk to its disk, which went on to install the manifest.
2. It turned to another peer, whose checkpoint was of slot 98, and replaced its bundle of snapshots with that older one.
3. It lost power before the manifest was replaced too. It restarted at slot 161, with partitions as they were at slot 98.

The storage layer said that a peer's manifest must be later than its own, and nothing checked that. The caller only knew that it was later
than the state in *memory*. Now a disk with a later manifest takes no files, and the replica loads what it has.

It needed a transfer that is abandoned in its last moment, a second peer with an older checkpoint, and a crash between two files.
The 2,000 seeds of the tests never had all three.
