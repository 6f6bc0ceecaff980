# sudden-peak-is-refused

**Open,** since a move still takes longer than 5 s. It no longer starves.

**Found by** [a run on 94 machines](../proving-it-at-scale.md#the-whole-rate-with-a-tenth-of-the-files), at `233a2336`.

**How it showed.** After a warm-up of 25 s, 13% of 3.9 million requests a second were refused. Five minutes later, 0.0005% were.
Four shards each had one lane that was full. The planner began one job of 58 pieces, and was still moving them six minutes later.

**A wrong guess.** In [two later runs on 66 machines](../layouts-of-36-servers.md) we blamed bursts of refusals on a move, since the planner had logged one. Its counters then showed that it had made **no transfer at all**
until the load ended, in either run. In 45 s it had split four directories. Three seconds after the load it had done all the rest.

**First cause: the lock queue.** It refuses a transaction if so many are blocked in its range that they would take 100 ms one after the other. With trips of 50 ms that is two, anywhere in the range.
A split or a transfer locks a whole busy directory, in which some keys are always contended. So it was refused every time. On one machine a trip takes 2 ms, and 50 would have had to be blocked.
We found this by reading, and `a_wide_transaction_gets_into_a_range_that_is_always_contended_only_if_it_insists` reproduces it in the lanes. No counter of those runs shows it directly.

From format 6 a transfer, a merge and the planner's split *insist*: they join the queue however long it is. Only earlier transactions are ahead of them, so they get their locks within a few trips.
Later transactions in that range wait, or are told to come again. A tenant's split does not insist. We could not go by the sender, since without TLS the planner has no name of its own.

**Second cause: the planner's share.** Flow control gave it a tenth of a tenant's. But under an overload its move is what ends the refusals, and its own window of twelve transfers already bounds what it takes. It now has a whole share.

One replica of four lanes had 500,000 files in one partition, with TLS and with 40 ms added to each vote. Its lanes slept for 16 times as long as they had written, and it was offered 120,000 a second for 25 s.
The five cores were shared with compilers, so the refusals are too noisy to compare. The move took about 112 transfers.

| The planner's share | Transfers after 15 s, in three runs | After 25 s |
| --- | --- | --- |
| A tenth | 0, 0, 36 | 37, 98, 89 |
| A whole one | 113, 99, 98 | 113, 112, 129 |

**What stands in the way.** Before its first transfer a job takes two rounds of samples and then about a dozen steps, one after the other. Each waits in the full lane's queue, and a split does so twice.
The log also admits only about two million moved files a second. A cut that hands pages over in memory would avoid both, and [was not built](../judging-cuts.md#the-fewest-bytes-are-none).

**Test.** None of the refusals themselves. On one machine, a load that fills one lane and that several can carry depends on the machine's speed and on its other work.
