# Judging cuts

## What had been measured

All at `db916e27`.

- A cut through a full quota took a directory from 300,000 operations a second to a missed p99 at 15,000. Over a quarter of its requests had become transactions, and the cut was never undone.
- The planner cut a queue between its two ends again and again. The p99 went from 6.5 to 309 ms, and the busiest thread stayed as busy.
- On throttled replicas, lanes that were 99% busy counted as 14%, and the planner never acted.
- Two shards took 8.5 µs an operation where one took 6.5, and above 16 holders `quota_get` needs counts. The planner dealt four pieces to each lane of every shard.
- Twenty million files took 15 s to spread, with a p99 of 40 ms. [The delay follows the bytes that move](spreading-under-load.md), however they are sent.

## The fewest bytes are none

An import of 20 million files was already cut in three for its size, while it was still empty. It is now cut into three pieces for each lane, and at most 16. Their loads differ by chance:
on six lanes the busiest had 15% of the load, where a lane's share is 17%. The replica packs them on its lanes at no cost, and can now also swap two, since with so few pieces a single move often overshoots.

A volume that fits in one partition still stays whole, since that is a third cheaper. A peak on it must still move its entries.

**Not built: handing pages from one partition to another in memory.** Within a shard that would make a cut nearly free. But the new partition's state would then follow from the other's, and not from the log alone,
and snapshots of different slots would lose or double the range.

## Real busyness

| Way | Verdict |
| --- | --- |
| The status's `busy`, which every release reports | No. It includes the node's own thread, which no cut relieves |
| The time for which some round is in flight | No. A node that wakes at fixed intervals would always seem busy |
| Loads that the replica has scaled itself | No. The planner needs the unscaled ones too, as its measure of the rate |
| **A named counter of the busiest lane's time** | Chosen. It needs no new format, and a replica of 0.3.0 simply has none |

An estimate of 0.5 had been found to fill a thread, so loads are raised until the busiest lane's is half of its measured share. The quickest replica decides, and the factor is at most 8.
Refusals are not counted. Flow control refuses for a shard only once its lanes are full, and no cut helps with any other refusal.

## Only the cuts that the lanes need

The planner now packs a shard's partitions on its lanes as the replica would, and cuts only one that is larger than a lane's share or that crowds a lane. It used to cut any above 0.8 of a share,
which cut four equal parts on four lanes. Pieces stay on their shard up to 40% of its lanes' time, and join idle parts once there are two or three for each lane.

## Harm

The planner cannot see a volume's latency, or what it is offered. It can see where samples were taken. One that was taken in a partition which does not own its path is a transaction or a wrong route, whatever the cause.
So the model that forecasts a cut now also runs backwards, on the samples that were taken for the status anyway: would the busiest lane have less to do if some directory were whole? That needs no history, and no host's speed enters it.

The second test goes by the rate, and catches what samples cannot, such as lanes that have no cores. [Its known traps](bugs/late-harm-of-a-cut-is-not-undone.md) are handled thus:

- A busy neighbour does not count, since the volume must have over half of the overloaded shard's load.
- Slow hosts look exactly like a harmful cut, so it waits for a minute. If the volume then carries even less whole, it is cut again at once, and that lower rate is its new baseline. So an episode costs at most one round trip.

Two harms are now avoided in advance. The planner reads the quotas above the names that a busy partition adds, and takes a nearly full directory as one point. It does the same with a directory in which most of the sampled ranges are deserted a second later.
We first tried that test on whole partitions, on paper. It would have kept two queues on one lane.

On real processes the queue was then left whole. But the quota's directory was cut all the same, since it was still filling, and 14 s later the cut had not been undone.
So a quota now counts with ten seconds of its growth, and a volume that is behind is sampled in every round and judged within 2 s.

| 150,000 a second under a full quota, five cores of a busy machine | Answered | Refused in the run |
| --- | --: | --: |
| `fc5e80c7`, 14 s | 74,700 | 972,000 |
| Quotas read before a cut, 14 s | 75,200 | 1,020,000 |
| With ten seconds of their growth, 10 s | 149,800 | 0 |

**A quota that fills later is still painful.** With room for 1.2 million files, the directory was cut while it grew. The undoing began 11 s after the quota had filled, and made about one transfer a second.
We think that the lock queue refuses a transfer, since nearly every range has a create that has waited for over 250 ms. It was speeding up as the parts shrank, and had not ended 16 s later.
Gathering a directory before its quota fills would avoid that, but the planner cannot read a split directory's limits without a count.

## The busiest ranges first

A move took its ranges in the order of their names, so relief came in proportion to the bytes. Its steps now wait in order of the samples in their ranges.
In the test of that, a quarter of the bytes take over half of the load with them.

## A peak on a lane that is already full

One replica of three lanes and 500,000 files was stopped for four fifths of the time, on five cores of a busy machine. It was offered 220,000 a second, which just filled its one busy lane. One run each:

| | Refused | Afterwards |
| --- | --- | --- |
| The planner paused | None in 10 s, at a p99 of 240 to 280 ms | |
| The planner on | 490,000, in the 7 s that the move took | None, and no quicker |

So the planner now acts where it used not to, and **a move that begins at a full lane first makes things worse.** A split volume costs its source more at once, and relief comes only as load leaves.
The drill's `peak`, with two lanes and more load than both can carry, refused 53% against 28% in 26 s, which is less than the minute after which such a cut is undone. Its cores were shared with the load and with compilers.

The first transfer came 2 s after the decision, since each new partition was probed in turn, and each directory split in turn, behind the queue. Those steps now go a level at a time.

**Not done:** writes under a full quota on a directory that is too large for one partition are still transactions.

## Enough pieces for many lanes

A volume of 200 million files on 54 lanes was cut for its size, into 24 pieces by our calculation. The cap of 16 pieces for the lanes added none. Many of them held only parts of huge, cold directories, so eleven lanes did nearly all the work.
That cap only spares `quota_get` its count, which such a volume needs anyway. So an import whose size needs over 16 pieces now gets three for each lane. This has not run on many machines.

In the same runs the planner [could not finish any cut under load](bugs/sudden-peak-is-refused.md).

Once it can, it matters which cuts it wants. It cut a part of a spread volume from 30% of a lane, a margin from before it saw real busyness. At full size an even cut sends about 300 MB through a log that is the cluster's narrowest resource.
So a part of over 16 MiB is now cut evenly only if its lane would be over half busy. Its hot directories, which are small, still leave from 30%. This is by reasoning, and was not measured.
