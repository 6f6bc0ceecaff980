# Spreading one directory tree over many partitions

## The problem

In release 0.1 a volume lived in one partition, and a partition runs on one thread. On 89 machines one
volume carried 450,000 operations a second and refused load at 650,000. On one 32-core machine it held
30% of what 1,000 volumes did, and one flat directory held 12%. A rename between two volumes locked
both of them whole for a trip through the log, so a mix with many renames held 10%.

The goal is one volume with 2 billion files, 900,000 writes and 3 million reads a second, with every
guarantee kept. This entry records the overall design. [docs/architecture.md](../docs/internals/architecture.md)
describes what was built.

## The shape

A **split directory** has its names divided into ranges, and each range is owned by one partition. An
entry and everything below it live with the owner of its name, unless the entry is split too. A write
that involves several partitions is a transaction, whose votes go through the log. Quotas on split
directories are kept exact with escrow. The invariant is that **at every log position, the partitions
together hold exactly the true tree**.

Three other shapes were rejected on paper.

| Shape | Why not |
| --- | --- |
| Every shard has every directory, and files are spread by hash | The directories alone take 4 to 14 GB in each replica, and every page of a list asks every shard |
| Clients resolve paths to handles, and cache them | It costs round trips, and does nothing for quotas |
| Several threads share one partition | It adds rate but not room, and 150 GB does not fit in one small machine |

## Where we left the starting design

The starting design had been modelled in two small programs, and was otherwise on paper. We changed
five things before writing any code. None of these was timed both ways: each removes a mechanism, and
the price is stated.

### Clients route, and a redirect is a stored result

In the starting design the batchers cached the routing table. A client's resend may pass through
another batcher with another table, and reach a partition that has no stored result for it. To keep
writes at most once, each partition was to keep a history of when it gained which paths and from whom.
The history had to travel with the paths, and a resend had to run as a transaction with all former
owners. The model of that scheme had found three ways to run a write twice.

If the client chooses the route, it can send every copy of one sequence number to the same partition.
A partition that does not own the path stores "misrouted" as that number's result, as it would any
other. The number can then never run, even if the range comes back. The client goes on under a new
number. There is no history, and the log needs to know nothing about paths.

That has two prices.

- There are 30,000 caches and not 70, so a change of the table causes more misses. A miss costs two
  extra round trips for a read. The answer teaches the client the routes round that path.
- A caller that numbers its own writes may repeat one from another process, which has another cache
  and cannot take a new number. Such a write is **anchored**: the volume's home partition always takes
  part and stores the result. In a split volume that makes it a transaction.

### The client drives the slow paths

A partition that cannot finish a write answers with a redirect that says what is needed: the home
partition, every holder of a directory, or a split. The client library takes the next step. The
alternative was for partitions to start such transactions themselves, which would have had them hold
clients' requests and know each other's routes.

### Votes come in turns, and the home partition votes last

Every participant votes once. A pure function of the votes then either settles the outcome, or names
one participant that must vote again. The home partition is asked last, when it knows the exact need,
so it never waits for another transaction, and cannot deadlock with one.

### The granted total is only an upper bound

The starting design had unspent escrow come back to the home partition exactly once, even from a
partition that leaves the directory. We let the home partition keep an upper bound, which every count
computes afresh. Escrow that is lost only makes the bound loose until the next count. Messages may then
be delivered twice, and freed room can be used again where it was freed.

### A waiting write holds no lock

A write for one partition that meets a lock was to queue as a transaction with one participant. It
would then hold its own lock for a trip through the log, and the writes behind it would queue in turn.
A file that is written more often than once a trip would never drain its queue. So a waiting write only
keeps its place against later transactions, and writes never wait for each other.

It cannot simply run when the lock is released, because it needs a position of its own: a fencing
token from its old position could be lower than one that arrived with the file.

## Considered and not built

**Splitting by cloning.** A state machine is cloned in constant time, so a partition could fork, and
each half drop what the other keeps. No data would pass through the log. But a partition's state would
then depend on records that were never delivered to it, and snapshots, which are of different slots,
would have to be ordered round each fork. Merging and small moves would still need transfers.

**Short pages.** A page that ends at the end of its range would need no logged read, but it would show
a caller where the data lives.

**Broadcasting transactions,** as release 0.1 did. It needs no care about placement. By our estimate it
would send each replica 25 MB/s at the peak, beside 9 MB/s of its own shard's records, and every
transfer would go to every shard.
