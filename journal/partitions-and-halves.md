# Commands for two partitions exchange halves through the log

## The problem

A rename between volumes touches two partitions, perhaps on two shards. It must take effect at one
slot on both, at most once, through any crash, and in the same way wherever the two happen to be.

## What was built

Each side states its facts in a `Half` record, and holds its partition until it has seen the other's
in the log. A partition's state is then a function of the log alone, holds included, so a restart
replays it like anything else. Only this design was built; the choices within it were made on paper.

- **Halves go through the log even when both partitions are in one lane.** A short cut would end the
  hold sooner with one shard than with two. The queue behind a hold is bounded, so that would show in
  which commands are refused, and in the digests at a mark.
- **Queues are in log order,** so the oldest such command is at the front of both of its queues, and
  holds cannot form a cycle.
- **Only the first side keeps the result,** so only it can see a repeat. It then states `Pass`, as
  does a side whose queue is full. A side that has heard `Pass` says nothing, since nobody is waiting.
- **Every replica submits every half.** Having one replica do it, chosen by position, would log a
  third as many with three replicas. But with that replica dead, a third of all holds would last until
  the next resend, and each stops two whole partitions. Copies are dropped when they are applied.
- **A read waits only for holds at or below its watermark.** Waiting for an empty queue would starve
  reads of a partition with a steady flow of renames.
- **Images carry their slot and their log time.** A restored partition may be ahead of its lane. A
  read of it at the lane's time would see leases with more time left than they had.

## What it costs

- A partition does one two-partition command for each trip through the log, and its other commands
  wait meanwhile. Many renames out of one volume will be slow, however many lanes there are.
- While a shard is down, a partition with a command for it stays held. It queues 8,192 commands or
  2 MiB, and refuses the rest. That bound is for each partition, because a bound for the shard would
  make answers depend on placement; so the total grows with the number of partitions held.
- A side's unconfirmed halves at first had no bound: a full queue passes on each new command, and
  the passes piled up while no replica could reach a proxy. A half cannot be dropped, and a side cannot
  refuse a command without one, so the refusal has to come from the common state. Every lane now lists
  the commands that are still owed a half, and refuses new ones beyond 262,144. That costs each lane
  four hash lookups for each such command. Pressure at the batchers would have cost nothing, but is
  no fixed bound.

## How it is checked

Random traffic with retries, expiring sessions and late and repeated halves gives the same replies,
partition digests and marks on 1, 3 and 16 shards, for both state machines. A replica restored from
images of different slots, with a different number of lanes, gives the same replies and digests as
one that never stopped.
