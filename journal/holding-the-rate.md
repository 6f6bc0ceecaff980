# Holding a rate for ten minutes

[Three large servers](servers.md) held 1.4 to 1.6 million operations a second for 5 s, and missed the p99 in trials of 20 s. The studies had found that doing without the journal gained nothing
in short trials, and the last trace blamed the disk that the three servers share. The plan was rarer checkpoints, and a journal that refers to its sibling's votes.

All figures are from 32 AMD EPYC cores that also ran the load, with 20 million files in one volume, TLS and the planner. The builds had switches that could be changed while they ran, which were not kept.
Latencies are in ms, for writes and then reads. No answer was wrong.

## Is it the disk?

Yes. The same build ran with its folders on the disk and, as a diagnosis only, in memory.

| | Rate | Median | p99 | Written, MB/s | A batch's time in the log |
| --- | --- | --- | --- | --- | --- |
| Disk, 36 s | 1.6 million | 38, 15 | Refused, 116 | 675 | 24 |
| Memory, 14 s | 1.6 million | 7.3, 6.1 | 18, 15 | | 3.7 |
| Memory, 10 s | 2.0 million | 10, 8.8 | 23, 20 | | 4.2 |

**The disk has two speeds.** For 14 s it took 850 MB/s at 0.3 ms a write. Before and after, for 11 s or more, it took only 550 MB/s at 3 to 5 ms. Three threads that wrote and synced 256 KiB at a time showed why:

| They write | MB/s | A write and its sync: median, p99 |
| --- | --- | --- |
| New files, for the first 8 GB | 1,150 | 0.6, 0.9 |
| New files, after that | 380 | 0.7, 5 |
| Over 4 GB of those, for the next 9 s | 650 to 1,400 | 0.5, 4 |
| The same after that, or over 100 MB | 1,400 to 1,900 | 0.4, 0.7 |

We take the virtual disk for a file in the host's cache, which slows while the host writes that back. We cannot see the host. If so, what counts is how many different blocks are written, and the votes' few recycled segments are cheap.
**So the journal that refers to votes was not built.** It would keep the votes' segments for as long as it keeps a journal now, and write as many different blocks. [Packed slots](fewer-bytes-in-the-log.md) save more bytes, and keep the copies independent.

## Checkpoints that do not outpace the journal

Checkpoints ran all the time, at twice the journal's rate, and the saves of busy partitions came on top. Making them rarer would have left bursts, and a burst that lasts over 1% of the time sets the p99. So they were made slower.
While the busiest thread of a restart would replay less than 512 MiB, a checkpoint writes at its usual 48 MiB/s. Under a heavy load it also works for at most a sixth of the time, so it gives way when the disk slows.
No limiter was added: this is one more case of its pace. Any wait for the checkpoint, or a lack of room, brings the old pace back.

At 1.7 million, with packed slots, the disk took 392 MB/s where it took 585, and the checkpoints 0.4 cores. They had taken 0.6 to 0.9 in the runs above.

**It costs a longer restart,** but only after a load of over about 100,000 writes a second, and only for a shard of up to a few gigabytes. An independent review put that at 8 s in place of 4, for 1.4 GB. That was not measured.

## Each rule in turn

At 1.7 million, in memory, each setting ran for 1 s, three times, in a random order. Latencies are the medians over tenths of a second, of the mean and of the slowest request. Two turns of the same setting differed by 0.2 ms, 1.4 ms and 0.5 cores.

| | Mean | Slowest | Cores, with the load's |
| --- | --- | --- | --- |
| As it was | 6.1, 6.3 | 18.3, 19.7 | 19.9, 20.4 |
| No pause for the round trip | 6.4 | 17.6 | 20.4 |
| None for late timers | 6.1 | 17.8 | 19.7 |
| None for the number of messages | 6.1 | 17.2 | 20.0 |
| None for messages over the network | 6.3 | 18.5 | 20.8 |
| None for fan-in | 6.0 | 16.3 | 20.0 |
| None for bytes | 5.9 | 16.7 | 20.9 |
| None of the last three | 6.0 | 17.3 | 21.6 |
| Only that for the number of messages | 5.5 | 15.9 | 21.9 |
| Half the batchers' beat, and twice it | 6.1, 6.7 | 18.8, 17.5 | 20.8, 19.6 |
| 40% of the others' beat, and twice it | 5.9, 6.8 | 15.7, 20.4 | 20.9, 19.2 |
| Two rounds in the lanes in place of three | 6.1 | 16.3 | 19.7 |
| Rounds half as large, and twice as large | 6.0, 6.6 | 17.2, 18.0 | 19.9, 20.5 |
| Slots that are not packed | 6.0 | 17.2 | 20.7 |
| Reads hedged three times as late, and never | 6.1, 6.2 | 16.7, 17.2 | 20.1, 20.0 |
| Never, and no table of duplicate answers | 6.1 | 19.3 | 20.3 |
| **The zone's own proxy** | 5.8 | 15.9 | 19.6 |
| **Transactions' votes skip the proxy's pause** | 6.0 | 15.5 | 21.3 |
| The last three together | 5.8 | 14.3 | 20.9 |

With those three, 2.1 million held for 5 s in memory, with a p99 of 14 and 12. All are now in force on a beat, except that reads are still hedged, twice as late.

- Votes were meant to skip the pause already. The test for them was a batch's width of 0, which has not been true since they took positions. Off the beat it stays so, because more slots cost a large cluster more than they cost three servers.
- The hedges and the table showed no gain by themselves here. But a tenth of the reads were being answered twice, which is all that their budget allows, and the table was a tenth of the batchers' profile.

## The profile

At 2.0 million, the lanes took 10.2 cores, the load 4.9, the batchers 3.5, the log's three loops 1.8, the replicas' loops 1.4, and the disk's threads 1.5. At 2.3 million the lanes were 89% busy.

Copies are 11 to 23% of each loop. We had meant to remove those of TLS, which copies what it receives three times. But by callers, none of them was over 1.5% of a loop. So TLS was left alone.

## On the disk, near the limit

With those changes, 1.9 million wrote about 385 MB/s for 160 s, and the disk had no long slow spell. It missed the limit, with a p99 of 27 ms in the first 40 s and 50 in the last 30. The lanes went from 69 to 76% busy.
Each setting below ran nine times for 1 s.

| | Mean | Slowest |
| --- | --- | --- |
| As it ships, but with larger segments of votes | 10.9 | 34 |
| The checkpoint does not give way, or runs at a fifth of its rate | 11.3, 10.2 | 35, 34 |
| It syncs twice as often | 11.8 | 38 |
| The journal syncs a quarter as often | 10.4 | 33 |
| Votes are mirrored, and synced once, when a commit takes over 1 ms | 12.6 | 42 |
| Transactions' votes wait for the pause | 10.9 | 34 |
| No pauses for the network, fan-in or bytes | 11.8 | 43 |
| Slots that are not packed | 10.7 | 34 |

So giving way and hurrying votes showed no gain here. The first is for slow spells, which this run lacked, and the second gained only in memory. The segments of votes already reached their largest size, so that was left.

**No rule for pauses was deleted.** Those for the network, fan-in and bytes together gain near the limit, and save 1.5 cores below it. With separate roles at 1.1 million, no pause for bytes took the mean from about 5 to 8 ms, and the others changed
nothing beyond the noise. Those for the round trip, late timers and staggering gained nothing in any run that turned them off. But they act on real networks, starved hosts and large clusters, and none of these runs had those.

## Ten minutes

One run of each, in turn, on one host, which withheld under 0.1 cores. The new build was `10bdaf71`, on three servers with pinned lanes. Release 0.3.0 had its published layout. Both first had 40 s or more of load, to spread the volume.

| | Rate | For | Median | p99 | Writes' p99.9 | Cores, with the load's | Written, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| New | 1.5 million | 600 s | 7.1, 5.4 | 14.8, 10.6 | 84 | 19.7 | 370 |
| 0.3.0 | 0.75 million | 483 s | 6.8, 4.4 | 18.5, 10.3 | 57 | 21.2 | 426 |

Nothing was refused, and the replicas agreed. **The new build held twice the rate with a lower p99 for writes. That does not show that its limit is twice the old one,** since neither limit was searched for in long runs.
0.3.0 missed at 1.0 million for 35 s while it spread the volume, missed at 0.9 for 5 s, and held 1.1 for 5 s. The new build held 1.7 million for 8 s, and at 1.6 it missed once and held once. Against the 1.1 million of short trials, 1.5 is 1.36 times.

What stands in the way:

- **Stalls of 100 to 260 ms,** in 8 of the 20 half-minutes, with the disk and the host calm. One made 1.8 million miss for 8 s at a median of 8 ms. They were [traced later](stalls-and-the-batcher.md#the-stalls).
- **The lanes.** Each of three replicas runs every write. They were half busy at 1.5 million, and the tail gives out at about 70%.
- **The thread of the leader, proxy and acceptor** was 63% busy, and 76% at 2.1 million.

## The log alone

On three servers, each replica runs every write, and three lanes were full at about 4 million a second. With five, 4.5 million missed, with a p99 of 24 ms and 1,070 MB/s on the disk. Packing made that 198 ms, with two loops over 85% busy, and
saved only 8% of the bytes. With separate roles it added 1.5 ms to the median. That was reported, and [slots that gain little](fewer-bytes-in-the-log.md) need not be packed. Ten million would need twice this disk. Nothing here made it quicker.

## A dead server

The leader's server was frozen under 1.02 million a second, which is 60% of the short trials' rate, and the next leader's was then killed. That lost 0.063 and 0.000 s of service, and nothing was refused. The slowest answers took 485 and 151 ms.
The folders were in memory, and each fault was caused once. At 100,000 a second on a busy machine, a frozen server lost 0.08 to 0.10 s and a killed one at most 0.004, whether it led or not.

## Light loads and many nodes

| | 0.3.0 | New | New, three servers |
| --- | --- | --- | --- |
| A lone write's median, ms | 2.29, 2.61 | 2.17, 2.44 | 2.02 |
| Its p99 | 3.3, 3.8 | 3.3, 4.1 | 4.2 |
| An idle node's mean, % of a core | 1.1, 1.3 | 1.4, 1.6 | 1.9 |
| 1,000 nodes: seconds to start, and idle cores | 12.3, 8.0 | 9.6, 8.4 | |
| The same with 2,000 requests a second: writes' median and p99 | 49, 293 | 12, 76 | |

**An idle node takes a quarter more CPU than it did,** in both pairs of runs, and we did not find why. The rest is about the same or better.

## No cap for a dead sidecar's clients

[Their page](staying-with-a-sidecar.md#what-is-left) notes that nothing limits them. A cap would cut off a host whose only way in is the other batchers, and those already share their time fairly and shed load. None was added, and this was not measured.
