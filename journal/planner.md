# Deciding where to cut a volume

[One tree](one-tree.md) gives the state machine three commands: split a directory, transfer a range
of its names, and merge it again. Somebody has to send them, and nobody should have to tune anything.
That is the planner. [The rates that it reached](one-tree-rates.md) have an entry of their own.

None of the options below was timed both ways, except where a figure says so.

## It is a client

| Option | Why not |
| --- | --- |
| In the state machine | Load is not in the log, and every threshold would become part of the log's format |
| In each replica, for its own partitions | No replica sees the other shards, and twins would make every move twice |
| **A client on the node that leads** | |

The namespace checks each command for itself. So the planner keeps nothing that a crash must not lose,
may stop between any two steps, and may run twice during a failover. A move is made in passes, and each
pass starts from the routing table and not from a memory of the last.

## Load is estimated, and not timed

A lane adds up a cost for each request, from its kind and its size, and keeps one request whenever the
sum passes 500 µs. The number of samples is then a partition's load, and the samples say where in the
tree that load is. A request that is not kept costs a subtraction.

Timing would make a thread that waits for a processor look busy, and no cut helps that. The price showed
on a crowded machine, where a lane that was always busy was estimated at a third of a thread. That is why
a quarter of a thread is enough for a split.

## Pieces are intervals in tree order

Moving only the hottest directories would move the least data: on the main mix, we calculate that a
thousandth of the directories has half the load. But each of them, and every directory above it, would
take a row in the routing table of every client, and the choice would be stale when the hot set moved.

With intervals, `n` pieces take `n - 1` cuts, and each cut goes at the shallowest place that is within
15% of an even division. Twenty million files in 16 partitions had 6 split directories, and 30 million in
241 partitions had 91. The price is that nearly the whole volume is copied once.

## Cuts are tried on later samples

Cuts are chosen from one second's samples, and judged by the next second's. A cut is made only if the
busiest piece would then have had at most 80% of the load, with a rename across a cut counted as 2.5
requests on each side. This one rule leaves alone a single hot file, names that always sort last, and a
burst. A hot set that keeps moving passes it, so a volume may be moved for its load only twice over, and
then once in ten minutes.

## A large import declares its boundaries first

Copying moves about a million files a second from one partition, and an import can be faster. So an
importer samples its listing, and transfers the ranges while they are empty. Thirty million files, with the
size of a partition lowered to 16 MB to stand for two billion, filled 14 shards to within 4% of the mean.
