# Making one tree fast

The pacing of moves was replaced by [One design for flow control](one-flow-control.md).

[One tree](one-tree.md) was built before any rate was measured. This is what the first measurements
found, on the quiet 32-core machine. [Performance](figures-on-one-machine.md#one-volume) has the final
figures. **Three of its main targets are missed,** and the last section says what we would try.

## A move was too slow just when it was needed

Offered 2 million operations a second, a volume of 20 million files was still in two partitions after a
minute. It moved about 17 MB/s, where the pace allowed 48. An overloaded lane takes about 100 ms over each
step, and a move has three or four steps for each transfer, so the number of steps in flight set the rate.

| Change | Result |
| --- | --- |
| Surveys in parallel, 64 steps in flight, transfers of 192 KiB | 826 MB after 45 s, and unfinished |
| 256 steps, transfers of 384 KiB, at most 8 MiB of them in flight | Finished in 39 s. One flat directory took over 50 |
| At most 12 MiB, and up to 96 MiB/s while transfers take over 60 ms | The flat directory refused nothing after 30 to 34 s |

The bound is in bytes because every vote waits in the home partition's lock queue. If that fills, the
clients' own transactions are refused.

Each partition was also cut by a job of its own, one after the other, since only one of them had samples
from two rounds. Now all the samples of a volume are dropped when a job ends, and its busy partitions are cut together.

## And too fast when it was not

At 450,000 operations a second, which one thread can carry, moving gave a p99 of 50/42 ms for writes/reads, answers
of up to 400 ms, and 5,266 refusals. Only transfers were paced. By our reading of the code, hundreds of surveys
then reached a lane at once, and each reads as much as a transfer does.

We paced the surveys too, and halved the pace to 24 MiB/s. The p99 became 19/17 ms, with none refused. We made
both changes together, and do not know their shares. The price is time: at that load the volume was
still moving after 40 s, where it had been done in about 20. A slow pace is useless under overload, so a move hurries when its own
transfers are slow. That needs no statistics, and also covers an import that outruns the planner.
On many machines that rule fed on the overload that it caused, and [we replaced it](home-shard.md).

## Rising names needed no striping

One thread failed at 400,000 creates a second, 99% busy, and was 86% busy at 300,000. A branch is searched by the
first 8 bytes of each separator, and names that begin with a time all have the same 8. So every level fell back to
comparing whole names. A branch now leaves out the prefix that all its separators share, and a page that is
rebuilt allocates its buffers once. The thread was then 70% busy at 350,000, and held 400,000 in three runs of
three, at 82 to 91%. Hash striping would go further, but every page there would have to be merged from all stripes.

## A transaction is still dear

In a profile of many renames across partitions, the interval trees took about a quarter of the lanes' time. Granted
locks never overlap, so they now live in a sorted map, and only waiting commands use a tree. Transactions are also
prefetched for, as other commands are. Comparing keys went only from 13.2 to 11.5% of a replica, in runs that were not
otherwise alike, so we cannot claim a gain.

We estimate 30 µs for each rename across partitions, over both its participants. The profile is flat: each
participant parses the command four times, resolves each path several times, and makes about a dozen allocations.

## Thirty thousand route caches

Every miss was answered with 16 KiB of routes. While a range with 2% of the peak load moves, we calculated that separate
clients would ask the home partition for 400 MB/s. A cache now asks for that much only while it is new, and at every sixteenth miss.
Otherwise it asks for the few ranges nearby. We did not measure this with so many clients.

Reading the code also showed that a dead holder would let waiting `quota_get` requests fill the home partition's lock
queue, which would refuse unrelated transactions. Beyond 4,096 waiters, those whose count is stalled now fail at once.

## What we got wrong

**Smaller pieces did not help.** With two pieces for each lane, one shard had seven pieces on four lanes. Its busiest
lane was 74% busy, at a mean that we put at 58%. So we went to four. With two, `one-volume` had held 2.0 million for 4 s in one run and
just missed it in another, while the mix held 2.8. With four it held 1.69 million against 2.63, and the busiest lane was no
less busy. The host and the length of the load differed, so this is not a fair comparison. It should be run
alternately, and two restored if four gains nothing.

## What to try next

- **The machine runs out of cores.** At 2 million operations a second, one volume took 11.6 µs an operation and 1,000
  volumes 10.7. The difference was 1.3 cores in the replicas, 0.8 in the clients, which route, and 0.4 in the
  unbatchers, less 0.4 in the batchers and proxies.
- **Keep a transaction's parsed command and resolved places** from its vote to its commit.
- **Send votes ahead of the round's slowest lane,** as replies are. About 6% of the writes take two trips, and they set the p99.
- **Drop a move for size when the volume turns out to be busy.** The volume is now first halved and then cut again,
  so 1.6 GB move where 1.1 would do.
- **`rename-heavy` over 1,000 volumes** has few transactions, and no thread of it was over 75% busy. We suspect the one disk.
- **Large directories that are renamed while in use,** in one volume, make every client's routes stale. At 800,000 operations
  a second, about 10,000 were misrouted each second, and the rate did not hold while the planner was also moving ranges.
