# The shard of the home partition as a bottleneck

The budgets that paced transfers were replaced by [One design for flow control](one-flow-control.md).

## The problem

On 71 virtual machines, one volume of 2 billion files on 12 shards carried 3.9 million operations a second with
none refused while the planner was at rest. Two things went wrong, and both showed on the shard of the volume's home partition.

- While the planner ran one job, about 6% of requests were refused, and the journals of that shard lapsed. In a
  longer run, writes were refused during every job, while no replica showed a backlog.
- Loading took 600 s, and slowed from 6 million files a second to under 3. By the end of the first trials, each replica
  of that shard had received 47 GB, and the others 13 to 23.

## Transfers

A transfer's entries travel in the source's vote. A vote goes to every participant, and the log carries a copy for
each of their shards. The home partition takes part in every transfer. But the pace was set for each *source*, and
became four times as fast when transfers were slow. So six sources were allowed 576 MiB/s through one shard, just
when it could least take it.

| Option | Why not |
| --- | --- |
| Send the entries only to the destination | It would save two copies in three, and is still worth doing. But participants count the bytes of votes to agree on an abort, and a checkpoint holds them. It changes the formats of the log and of checkpoints |
| Slow down when transfers are slow, and never hurry | [A slow pace is useless](one-tree-rates.md) when the source is overloaded, and its transfers are slow too |
| **A budget for each shard, and one for the log** | |

A shard's budget falls when its replicas show a backlog or a slow journal, and the log's when transfers take over
100 ms. A move also has only 1.5 MiB on its way, so it slows down before the next round's statistics arrive. It hurries
only out of a shard that stays far behind while moves are at their slowest or absent, since that overload cannot be its own.
Moves that are not for load go at a quarter of the speed.

The price is time. A whole volume now moves at 16 to 24 MiB/s, where each of its partitions did. The thresholds are
reasoned and not tuned, and [the next run at the peak](one-tree-at-the-peak.md) met them only in its first minute.

## Imports

We guessed that batches lacked escrow, and that grants should grow with demand. They already did. What we found:

- **Copies.** The client sent a batch of 256 KiB again after 200 ms to 2 s of silence, like any request, and then moved
  to another batcher and sent everything once more. The three batchers that only stood by for the sidecars received
  68 GB. Our reading is that the batches in flight gather at the slowest shard, whose copies then keep it the slowest.
  A bulk write now gets another 100 ms for each 64 entries. So one that is really lost costs some seconds.
- **Whole batches in transactions.** A batch that lacked escrow for its very first entry went to the home
  partition whole, though a transaction imports only one entry. Now only that entry goes, unless the batch is tiny.
- **Uneven pieces.** The load generator sampled files, but a file that is nearly alone in its directory takes several
  times the memory. By our calculation that made about 19 pieces too large, and the planner cut 13 while the load went on. The
  sample now weighs directories too.

We made these changes together, and do not know their shares. With 24 million files in one volume, 6 shards and 6
generators on one busy machine, in one run each:

| | The home partition's shard received | All shards |
| --- | --- | --- |
| Before | 404 MB | 1,734 MB |
| After | 244 MB | 1,405 MB |

**Many volumes.** Each volume's boundaries were planned as if no other were coming, and a volume of under two
partitions got none. All are now planned together, and the pieces go where the small volumes leave room. For 2 billion
files in the 1,000 volumes of `workloads/frontends.toml`, the plan spreads 23 volumes and gives each of 12 shards 163 to 169
million files. That counts a volume's pieces as equal. We declared those boundaries, and did not load the files.

## What we got wrong

The first pace slept until a step's exact turn, and then asked again. The simulator's clock counts microseconds, so a
shorter sleep ended with no time having passed, and the planner spun for ever. A wait now lasts at least a millisecond.

## Left open

- An import locks its whole volume in its partition, so it queues behind any transfer or transaction there.
- Generators are dealt their pieces in advance, and one that finishes early does not help the others.
- `gridlog split --at` keeps to the usual budget, and does not adjust it.
