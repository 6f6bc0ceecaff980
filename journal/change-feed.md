# The change feed

A watcher must resume without a gap after a replica restarts or a volume moves, and a cluster with no
watchers should pay nothing. Three places for the recent changes were considered, and one was built.

- **The journal.** It is there already, but it holds commands and not what came of them: telling a
  success from a failure or a retry would take the state at that slot. Compaction also ends it at once.
- **A ring in each lane, always on.** Every write would pay, and so would every replica's memory. It
  would be empty after a restart and left behind by a move, so each of those needs its own repair.
- **In the partition, while the log says that it is watched.** Checkpoints, rebuilds and moves already
  carry a partition's image. Moves were written at the same time, and all that they had to add was to
  refuse a question while a partition had yet to arrive. The price is that there is no history from
  before the first watch.

Questions travel as reads, so the client's failover, the batcher's admission and the check of grants
apply unchanged. Pushing would have cut the delay after a lull, at the cost of state for each watcher.

The limit on memory is a lane's and drops the oldest changes first. An equal share for each volume
looked fairer, but would leave the busiest of a few thousand volumes a fraction of a second, and a
watcher of `/` needs them all.

## Figures

The machine had a load average of 75 to 150 on 32 cores throughout, so times say little.

- With nobody watching, a million puts through one lane took 4,446 million instructions before the
  feed (96ebdd7) and 4,428 million with it (70f3021), by cachegrind. Timed runs of the same pair were
  first 12% and 15% slower with the feed, and then 23% faster, which is why instructions were counted.
- `watch /` on two shards kept up with 45,000 writes a second of the mix, and read the same 545,864
  changes again, byte for byte, in 2.4 s.
- Those changes had 181 bytes of path on average. I had planned on 80 bytes a change, so the default
  256 MiB lasts less than half as long as I meant it to.

What watching does to latency was tried and could not be told from the noise.

## A bug

A watcher of `/` that resumed often saw other events than one that did not. Each page says which
partitions it speaks for, and a lane cached that by epoch. Lanes had meanwhile begun to hand
partitions to each other to even out their load, so a lane went on speaking for a partition that it
had given away, and its changes were skipped without a word. The process test found it on its first
run. A hand-over now drops the cache, and `a_lane_speaks_for_a_partition_only_while_it_runs_it` covers it.

## One replica's word

A watcher took `trimmed` from one replica as final, though a peer with other lanes or more room might
still have had the changes. Asking again would not do: a batcher that shares a process with a replica always
picks that one. Nor can a replica pass the question on, for it does not know which peers are up. So the
answer names the replica, the next question lists those that have said so, and the batcher, which does
know, picks another. The list starts afresh for each page, so a watcher that far behind may pay several
round trips for one.
