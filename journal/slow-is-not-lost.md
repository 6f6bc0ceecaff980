# A slow slot is not a hole

## How it showed

The first run at a million operations a second, on a machine whose disk was shared with other heavy
work, completed 1,100 writes a second and never recovered. The leader's log showed ballot 72, with a
new one every 170 ms and one or two slots committed in each.

## Why

The leader called any slot that took over 200 ms a hole, and took a new ballot. A new ballot votes
again on everything in flight, and proxies allowed 32 MiB each. So once the disks were slow enough to
miss one deadline, the remedy was more work than the work that had missed it. Fenced proxies queued
their payloads again, batchers sent copies to other proxies, and admission took the long silences
between slots for a failover and went on admitting. Each was reasonable alone.

We had expected the back-off on repeated ballots to cover this. It was reset whenever a slot was
committed, and one always was.

## What changed

- A proxy's answer to the leader's ping names the first slot that it has in hand. The leader waits
  for such a slot, as long as that proxy is not far slower than the others. Holes are now slots that
  nobody is working on.
- A proxy has at most 2 MiB in voting. The rest waits in its queue, where it holds up nobody and need
  not be voted on twice.
- A late batch is sent again to the same proxy, which drops repeats, unless that proxy lags the others.
- Admission looks at whether batches *keep* being slow, not at how often one completes.

On the same busy machine the same run then did 230,000 writes a second with one election. Offered three
million operations a second, it completed 2.5 million and refused the rest.

## The same again, with slow messages

A cluster that was starved of CPU still kept electing: 57 times in 30 s with 307 processes on one busy
machine, and gaps of 18 to 26 s in a chaos run at low priority. The simulator showed it with no fault
at all, once every message was slow. Elections in 60 s, for three seeds:

| One way, up to | Before | After |
| --- | --- | --- |
| 30 ms | 1 to 2 | 1 to 2 |
| 60 ms | 100 to 103 | 1 to 2 |
| 100 ms | 69 to 70 | 1 to 2 |
| 200 ms | 34 to 36 | 1 to 2 |
| 400 ms | none ever finished | 10 to 12, and hardly any service |

Every timeout is a multiple of one setting, the patience. We first meant to give the leader a memory of
recent elections, but each of its timeouts would have needed its own rule, and proxies and batchers
misjudge in the same way. Now the patience itself is at least three round trips to the *quickest* peer,
so one slow node stretches nobody's but its own. Acceptors and replicas ping nobody and keep the
configured value, which is probably why 400 ms still fails: set `patience_ms` for such a network. The
starved real cluster was not run again. Since then such a cluster [serves with the default setting](bugs/flow-promise-is-not-kept.md#the-other-limits-of-flow-control).

The first version stretched every period, and one simulator seed in 70,000 (1017228) failed to mend: a
node that was slow for a moment had put off its next compaction for a minute. Housekeeping now keeps
to the configured patience.

## When every process keeps freezing

With each process frozen again and again for up to 500 ms, between spells of 20 ms, a rolling restart
had stopped writes for 45 s. We expected elections that never finish. `simulate_stutter` does the same
in the simulator, and there the log never stood for more than 6 s, while clients went up to 19 s
without an answer. In 14 s of that gap, twelve sessions attached 187 times.

A write took seconds, and a session left its batcher after 200 ms of silence, closing the connection
that its results would have come on. Some other batcher was always awake to welcome it. Now the silence
that a session puts up with doubles each time that a pair falls silent soon after it came.

| Longest gap | Before | After |
| --- | --- | --- |
| Writes, real processes, 70 s at 10,000 operations a second, two runs | 26 and 28 s | 9 and 11 s |
| Reads, the same | 13 and 15 s | 2 and 5 s |
| Writes, simulated, 120 s, six seeds | 8 to 15 s | 6 to 12 s |

Such a cluster is still of little use: it runs 7% of the time, and answered about one write in twenty.
What is left of the gap was not traced beyond this: an election is some ten hops, each of which may wait
for a frozen process.

**A burst of pongs.** One long round trip was meant to have little weight in the patience. But a pause
holds back dozens of pongs, each of which counted, so the patience went to its limit of 2 s and the next
failover was twenty times slower. Now a peer counts once for each round of pings.

## Slow slots that still cost elections

On [many machines](figures-on-many-machines.md) a bulk load caused 16 elections, nearly all for an overdue slot.
Reading the rule showed four ways in which a live proxy could be taken for a lost one. Each now has a script
that failed before.

- A proxy's word counted from when the ping was *sent*, and one that lagged the others was given 100 ms whatever
  it said. Its word now counts from when it arrives, so a link that fills up is not a silence.
- Once a later slot was chosen, a slot had 400 ms from its grant, its time in line included. The time now
  starts when it is the first that the log waits for.
- With slow disks, a slot that just missed a sync was overtaken, and already late. The wait now grows with the
  time that the quickest proxy takes for a vote, up to the old limit of 2 s.
- An election went ahead though the slot was chosen during its probe. It is now called off.

A silent proxy is given up as soon as ever. `gridlog drill failover --role proxy --rate 20000` on a busy machine,
once each, write gaps in ms:

| | Killed | Frozen | Deaf | Suddenly 200 ms late |
| --- | --- | --- | --- | --- |
| Before | 84 | 98 | 109 | 110 |
| After | 13 | 108 | 113 | 111 |

The price: a proxy that answers the leader but cannot reach the acceptors holds up the log for up to 400 ms,
where it was about 100. And a proxy that is silent for 100 ms, as when its host takes the core away, still costs an
election, since nothing tells it from a dead one. We do not know how many of the 16 were of that kind.
Loading 30 million files on four busy cores of one machine made no slot overdue with either rule, and the
load on many machines was not repeated.
