# Restarts, and catching up under load

[A later design](always-catching-up.md) replaced the reading from the acceptors, and the rule for when to take a state transfer.

A restart missed 5 million files a second in 6 of 9 runs. And on real machines, the replica of the busiest
volume [hardly gained on the log](many-machines.md) once it had restarted.

*Before* is commit `a4edd22` and *after* is `68d6351`, which also has the prefetching across a whole round of
`572884e`. The machine was building throughout, at a load average of 20 to 55. One restart of one folder took from
4.3 to 10.1 s as that varied, so compare only neighbouring runs.

## Catching up was bound by round trips

We had blamed the one thread. But it had just replayed that volume three times as fast as the log grew. The code
showed two other bounds:

- A peer's journal came 1 MiB a round trip. That volume's log grows by about 30 MB/s, so at 35 ms nothing is gained.
- A peer was asked only once the log was trimmed. Until then the slots came from the acceptors, 2 MiB of whole votes
  a round trip: every shard's slices, read on the thread that writes votes.

Now a replica that is over 4,096 slots behind asks a peer first, with 16 stretches of about 512 KiB on their way.
Larger pages would have needed no new question, but [were made smaller](large-replicas.md) for the sake of the tail.
A peer whose journal does not reach back so far is no help, and the acceptors serve as before.

`scripts/figures.sh catch_up 3 120000 50` makes 120,000 writes a second to one volume, and delays what the replica is
sent by 50 ms. The load went on for 8 to 10 s after the replica had loaded.

| Alternately | Serves after, s | The load's p99, ms | Refused, of 3 million |
| --- | --- | --- | --- |
| Before | 14.3, 13.5, 14.5: only once the load had ended | 15, unbounded, 62 | 0, 30,100, 13,328 |
| After | 4.2, 4.3, 5.0 | 58, 71, 95 | 0, 8,244, 17,246 |

With 20 ms there is less in it: 4.9 and about 8 s before; about 6 s three times after, and once 11 s, in a run that
refused 1% and that we could not explain. The tails are too noisy to show whether a faster catch-up costs them
anything. The lane is now fully busy while it catches up, at about 400,000 writes a second, where 120,000 live ones
take half of it. That is the next bound. [On separate machines](many-machines.md#9-the-busiest-volume-again) it gained at 3.1 times the log's pace.

The first version of this measurement restarted the first replica, whose peers answer on connections that it dialled,
and so not through the relay.

The simulator is seldom 4,096 slots behind. With that lowered to 8 for the purpose, 12,000 seeds passed.

## Restarts

A profile of 30 million files and 934 MiB of journal showed two things that we had not guessed.

- **A restored namespace had no path hints.** Without one nothing is prefetched, and a replay comes to most directories
  once. Walking down to them was 15% of the whole restart. Filling in the hints took a fifth off the replay's CPU.
- **Every record was decoded, checked and encoded again.** A file's bytes are now kept as they were read.

That folder then loaded in 4.7, 4.7 and 5.4 s, against 6.7, 5.6 and 6.1.

A compaction went through the files in the order of their names, so after each restart it wrote the same ones again.
And the longer the journal, the slower it was paced. Now the oldest images go first, and a compaction that is due as
soon as a load ends writes six times as fast as the journal grows. Truly resuming would need the next base on the disk,
and a rule for packs that came from a peer. That was left, since replay passes cheaply over what an image has.

These are the series of `scripts/figures.sh restarts 30000000 300000 6`, but with one replica and without the restart
after the import. Each is timed from the start of the process to the end of its load, on 4 cores.

| In this order | Millions of files a second | Longest journal, MiB |
| --- | --- | --- |
| Before | 3.6, 3.1, 3.9, 3.6, 5.9 | 1,833 |
| After | 5.2, 5.1, 6.3, 6.6, 5.1 | 1,352 |
| After | 4.96, 4.0, 6.5, 7.1, 5.7 | 1,386 |
| Before | 4.1, 2.9, 3.4, 3.6, 5.2 | 1,867 |

So **the target is still missed in 2 of 10**, where it was in 8. The worst moment is just before a compaction is due.
Making that sooner would buy the rest with more writing, which the rate of large replicas cannot spare. One volume is
still replayed on one thread, and a restart still loses the one file that was being written.

On the quiet machine, `restarts 80000000 800000 5` at `8f93987` made 7.4, 8.3, 6.4, 6.2 and 10.3 million files a second.
At `d7a5a05` it had made 5.3, 4.7, 4.1, 3.6 and 3.0, but on another machine, which was shared.
