# One volume at the peak, on separate machines

The goal was 900,000 writes and 3 million reads a second for 10 minutes, over 2 billion files in one volume, with
under 0.01% refused. It took two attempts. [The results](figures-on-many-machines.md#the-peak-in-one-volume) give the layout.

| | Commit | Machines | Loading | Refused | p99 of writes/reads | The floor's p99 | CPU withheld, mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A rehearsal: 570 million files, 1.1 million/s, 25 s | `4b2a14a` | 23 | 288 s | 0 | 70/47 ms | 19 ms | 31% of one proxy leader |
| The peak for 30 s, with the planner paused | `8038c80` | 71 | 576 s | 0 | 101/99 ms | | |
| The first attempt | `8038c80` | 71 | | **3.7%** | never/216 ms | 43 ms | 5% |
| The second | `82774d6` | 74 | 316 s | 0.0064% | 115/110 ms | 31 ms | 7% |

## Why the first attempt failed

![The first attempt](results/cluster/one-tree/timeline-first.svg)

The refusals came in bursts, and each burst began when the planner's log said that it had started a job. Up to two thirds
of all writes were refused, on every host, even while a single range moved.

Our first guess was the shard of the home partition, which takes part in every transfer. It did fall behind, and
[was relieved](home-shard.md). But that could not explain why writes for all other shards were refused. Our second guess was
that too few proxy leaders were active, but all eight had sent about as much.

The counters pointed to the log itself. By our estimate the acceptors received about 200 MB/s more while a job ran, which is
about ten times what the planner moved. Two things multiplied it:

- A transfer's entries travel in a vote, and the log carries a copy for each of three shards.
- Every replica repeated every vote that was missing from the log for 50 to 100 ms, and did so again every 50 ms. Once the log
  was that slow, the repeats made it slower. Replicas repeated votes 110,000 times in the run.

That is congestion collapse, and it never showed on one machine, where the log takes a few milliseconds.

| Option | Outcome |
| --- | --- |
| Double the period of repeats while votes are late, up to four times | Built (`18b7ef2`). A longer period would leave no second try before a transaction times out |
| Estimate the log's latency, as TCP does | Not built. A replica's peers make votes that they do not submit, and would have to time those too |
| Give the planner a budget for the log, which shrinks when transfers are slow | Built (`82774d6`) |
| A third column of acceptors | Used in the second attempt |
| Send a transfer's entries only to their destination | Not built. It changes the log's format |

We changed three things at once, since a run costs about 150 core-hours, and so do not know their shares. Repeats fell from 110,000 to 3,600.
**The second attempt was also an easier test.** It warmed up for 60 s and not 15, and the planner's only two jobs began in that
minute. They were probably the cause of the 94,000 refusals in the first 30 s that were measured, which are 63% of all.

The first version of the back-off failed a test. A tenant's large votes are paced by holding them back until a repeat, so they
lengthened the period, and the tenant got less than its rate. Paced votes no longer count as late.

## What limits it now

- **Latency is far over the limit,** and so is the floor. A bare message took 12 ms round five of these machines, and 31 at the 99th percentile.
  At 100,000 operations a second the same cluster gave a p99 of 42/50 ms beside a floor of 22.
- **The frontends' hosts are 77% busy,** and the load generator takes more of them than the sidecars do.
- **A shard of two replicas has no slack.** When one was restarted, its peer was on a machine that had lost 36% of its time in the long run,
  and 2.3% of all requests were refused.
- **The mean latency rose** from 35 to 55 ms over the 10 minutes. Listed pages grow as the mix runs, and the hosts withheld more CPU
  afterwards. We did not separate the two.
- **The shard of the home partition still refuses the most reads,** which clients then send again.
