# A shard that lags slows its own writes

## The problem

The log is trimmed only as far as enough replicas of every shard have saved it. If two of a shard's three fall behind, the third still serves, and the batchers follow it. The log then grows until it is full, and *every* shard stops.

A study proposed that batchers follow the `Q`-th best replica. [That lost](stalling-hosts.md#the-window), and could not have done this: a replica that is 2 s behind answers no pings.
Nor may lag alone slow anything. A slow replica would then cost requests while the log has room for hours.

## The design

1. An acceptor whose log takes half of its room, in bytes or in slots, tells the replicas so three times a second.
2. A replica already hears how far its peers have saved. So it knows the slot at which trimming waits for its shard, and it keeps the sizes of the slots that it has run.
3. Once a second it halves a limit if that slot holds the log back, has moved, and has moved by fewer bytes than the shard added. Otherwise it raises the limit by a quarter, until that is gone.
4. The limit goes with its pongs. It is a cost a second for *each* tenant at each batcher, so the heaviest are cut first and nobody needs to know the rates. A batcher refuses writes beyond it as `overloaded`.

Reads, votes, aborts and sessions never meet it. The cluster's own writes pass, and so does what the service calls a renewal. The leader and the rule for trimming are unchanged.

**Why no window can serve.** A shard's window holds its reads and writes in one line, so that an overload keeps their proportion. Here only the writes must give way.

Our first design had the leader name the shard and give it a share of its writes, with a second flow at each batcher. That needed a third message and a rate to take a share of, and lost its state at each failover.

## Wrong guesses

- **We first compared slots, and not bytes.** The script showed the lag growing from 786 to 1,310 slots under the limit. The slow replica was at slots from before the limit, and would be for as long as its lag.
  So the limit would have fallen to its floor, and stayed there for minutes in a real cluster.
- An independent review of the design found that a shard with a steady lag of 1.5 s would be slowed while *another* filled the log, that a replica which only checkpoints would be
  taken for a slow one, and that the planner's transfers would be refused. All three were mended before it was built.

## What checked it

Scripts in `lagging_shard.rs` have a replica that saves half of its shard's writes. Between half and five sixths of the heavy tenant's writes are then refused, and the lag shrinks. No read, renewal, quiet tenant or other shard is touched.
Nothing is refused while the log has room, or for a replica that is dead or gaining.

## What stands in the way

- It has run on no real processes, and no simulated world judges it.
- The limit starts far above any load, and takes about 10 s to bite.
- The lag in slots goes on growing until the slow replica reaches the slots from under the limit. One that saves less than half of its shard's load therefore still lets the log fill once.
- A replica whose journal has lapsed saves only at its checkpoints, and counts as dead in between.
