# Sessions are common to all shards, and results belong to partitions

## The problem

A command may reach the log many times, in any order among the client's others, and must run once.
A shard sees only its own commands, yet a log must give the same answers on 1 shard or 16. So
nothing that one shard learns from its own commands may change what another partition answers.

## What was built

- **Sessions** change only through records that every shard sees: `OpenSession` and `Renew`. If a
  write renewed its session directly, the session would live longer on the shards that the client
  happened to write to. The batcher logs renewals on writers' behalf instead.
- **Results** are kept in the partition, in a sorted deque for each client. A command's own floor
  trims that deque, which is all that a busy client needs. A partition that the client has left is
  swept once a second against the session's floor.
- **Sweeping cannot be seen.** It drops only what the session would refuse first, so replicas need
  not sweep at the same slots, and results are no part of the digest. It must skip a partition that
  holds commands, since those were judged by older sessions, and one whose image is ahead of the lane,
  since that has known newer ones.
- **Bounds.** A client may have 16,384 results in a partition, and then gets `Again`. Its oldest
  command is exempt: otherwise a client whose oldest command was delayed could never raise its floor.
- Those bounds multiplied to far too much, and a busy partition was never swept. See
  [what a tenant holds](what-tenants-hold.md) for what was done later.
- A session ends at a log time, not when it is removed. Removal is 256 a slot.

## A caller that numbers its own writes

Such a caller says nothing of what it has collected, and is promised its newest 1,024 answers. At
first the library sent `seq - 1024` as the floor. The [outside check](outside-check.md) showed that
this counts numbers and not writes.

- *Count in the session.* Every shard would have to see every such write, and every lane would keep
  8 KiB for each session. Not built.
- *Keep a partition's 1,024 highest.* A late write with a low number is among the newest, and would be
  forgotten at once.
- *Keep its 1,024 newest.* Forgetting a result must raise the floor past it, so one stray high number
  would in time shut out every lower one.
- **Keep both,** which is what a command with no floor now gets. A session's newest 1,024 are among
  the newest 1,024 of their own partitions, so no partition needs to hear of another.

The price is up to 2,048 results in each partition that the session has written to, until it ends.
That is below the 16,384 that any client may leave there, but too much for 30,000 frontends whose
sessions last for months. So the gateway, whose callers count by one, still sends a floor.

## Checking the tests

Six conditions in the lanes were removed one at a time. The tests caught five. The sixth was that a
sweep keeps an empty deque whose floor is above the session's. The test named for it left a result
in the deque, so it could not fail. That state arises only when a two-partition command raises the
floor and is then refused by the other side; the test now does that, and fails without the condition.

## Speed

`cargo run --release -p gridlog-execution --example throughput` applies 8 million 16-byte puts to a
million keys, with sessions and encoded replies. Millions a second, single runs on a 32-core virtual
machine that was also compiling, so rough:

| Key-value table | 1 lane | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| `imbl` persistent hash map (177e20b) | 0.89 | 1.66 | 3.19 | 6.57 |
| 64 copy-on-write pages of `HashMap` | 0.95 | 2.13 | 3.92 | 6.31 |
| The same, again | 0.73 | 1.96 | 4.33 | 7.74 |
| Pages, prefetching 16 | 1.37 | 3.18 | 5.71 | 6.24 |
| Pages, prefetching 64 (kept) | 1.13 | 2.36 | 3.65 | 5.50 |
| The same, again | 1.36 | 2.39 | 4.86 | 5.96 |

We expected about 4 million a second from one lane, and expected a flat table to beat the tree by a
wide margin. Both were wrong: one lane does about a million, and the two tables are within the noise.
In a profile without prefetching, 36% of the time was the table's insert. Prefetching helped with one
or two lanes, and not with eight. The group is 64 because the namespace's store wants 32 or more.

Every lane decodes every record and hashes every slice, which was about 15% of that profile. If more
lanes are ever needed, that is the part to share.
