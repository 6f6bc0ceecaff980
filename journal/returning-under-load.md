# A zone that returns under load

A rehearsal on 27 machines had two shards of 160 million files, at 650,000 operations a second. Each shard then takes about as many writes as one of 13 does at 3.9 million.
A zone lost power for 30 s and came back. That cost 0.18 s of service, and no request was refused. But the logs showed two things that would be worse at the full rate.

| A returning replica of 11 GiB | Time |
| --- | --- |
| Reading its snapshots | 21 s |
| Replaying its journal, which still held the end of the import | 31 s |
| Catching up from a peer | About 2,500 slots a second, against 750 of growth, with one thread 90% busy |

## Busy partitions

One thread replays all the commands of a partition, however many lanes there are. A rebuild suffers most, since it replays all of its source's journal.

| Option | Verdict |
| --- | --- |
| Checkpoints twice as often | It halves the replay, and doubles all the writing |
| A fresh checkpoint for each rebuild | It loads the source just when it has the fewest peers, and does nothing for a restart |
| **Saving only the busy partitions in between** | Chosen. It needs no manifest and no new format, since the disk is then like that of an interrupted checkpoint |
| Twice the window for a copy, so that the link is busy during a sync | Tried, and taken back unmeasured: a test's whole copy then fitted in one window |

The third [had been dropped on paper](large-replicas.md), because large volumes were the busy ones. A volume that is spread has partitions of like size and unlike load.

The measurement had 10 million files in 20 equal partitions, with 50,000 writes a second that fell on them by Zipf's law. The floors were a sixteenth of the defaults. One replica ran each program in the same cluster,
with eight lanes, and both were restarted every 10 s. These are the seconds of CPU of the busiest replaying thread.

| Restart | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.14 | 0.47 | 0.95 | 1.49 | 0.21 | 0.41 |
| After | 0.20 | 0.17 | 0.48 | 0.62 | 0.83 | 0.20 |

In the fifth the old program had just finished a checkpoint, and the new one had not. So the worst fell from 1.49 to 0.83. In an earlier series of eight the new program wrote 8.5% more.
The machine gave the cluster only four cores, on which all threads together are the bound, so the replays of that series took only 9% less time. The gain on eight cores, and the cost to the highest rate, have not been measured.

Two first attempts measured nothing, since their one volume was too quiet to be spread. An independent review found that the first version could write the old state over a peer's files during a copy.

## Copying votes

The grid grew in 0.9 s, in which an heir copied 1,613 votes with one fetch open. We estimate that at 100 MB a second, and a column grows by 70 to 90 at the full rate.
An heir that hardly gains makes the leader pause the log, and the attempt fails. So an acceptor now keeps four fetches of about 1 MiB open. More would make the holder's own votes wait longer, since one thread does both.

On one machine, with 64 MB a second in one column, growing took 0.63 s before and 0.36 s after, in one run each. That machine could not delay packets, so the gain between zones is unmeasured.

### When to pause

At the full rate on 94 machines, with 70 MB a second in a column, growing failed after 8 s of copying: the last slots did not fit in the pause of 0.2 s. The logs do not show the rounds, so the cause comes from the code.
The leader paused as soon as one round gained less than an eighth, however far behind the heirs were, and one stall of any of three heirs is enough for that. An operator's change then measures the time and tries again, but a repair has only one pause.

A repair now also waits for a round that took at most half of its pause. It gives that up after eight rounds that have not gained at all, since where rounds are always slow only a failure earns a longer pause.
A longer first pause would have hidden the fault, and cost every client that time. The gain between machines is unmeasured.

## Harm to the others

    cargo run --release -p gridlog-sim -- --service --catching-up --seeds 60

A replica returns after 8 s, while the others are at 80% of what they alone can carry. It must serve within 30 s, no request may fail, and no second's p99 may be over twice that of a second without it.
59 seeds passed. In seed 23 one second had a p99 of 74 ms against 32. Both peers were about 60 ms behind for 0.2 s, just after one had sent a page of 1,024 slots. We did not find out whether that was the cause.

If the others cannot carry the load, [they stay overloaded until the replica has caught up](bugs/catching-up-delays-recovery.md).
