# The window on real machines

## The question

This was written before any machine was borrowed. A drill of stalls on one machine collapses as the runs at full size did, and the log's admission window is its cause. But the drill has no round trip and no syncs, and we chose its weather.

**On real hosts, is it the window that spreads the harm of slow ones, and does adding the stall time to it mend that?** Fifteen machines of 4 cores are the fewest with three zones, two shards and several sidecars.
The same machines run three builds in turn: the old one, the new one with the stall time left out, and the new one.

## The runs

**They did not answer it.** These hosts were too calm to shrink the window, and the stalls that we added overloaded a shard instead. They did show a cost of the new window.

Three machines had the log, six had two shards with two lanes each, and six had a sidecar and 200 connections. The load was 400,000 a second for 40 s, on a fresh volume of 4 million files, with TLS.
The old build is `fc5e80c7`. The others are a trial build with all of [the changes for slow hosts](stalling-hosts.md), and the clients' new failover. No answer was wrong, and the replicas agreed. Each cell has two runs.

| Weather | Build | Refused, % | Median write, ms | Writes' p99, ms | Service lost, s |
| --- | --- | --- | --- | --- | --- |
| As it came: a floor of 12 to 40 ms, and up to 23% withheld | Old | 0, 0 | 22, 20 | 149, 71 | 0.62, 0.07 |
| | Without the stall time | 0, 0 | 20, 18 | 90, 64 | 0.18, 0.08 |
| | New | 0, 0 | 21, 24 | 74, 100 | 0.08, 0.18 |
| Every host also stops for 30% of the time, in stalls of 5 to 100 ms | Old | 3.1, 7.9 | 143, 244 | Refused | 23, 28 |
| | Without the stall time | 4.7, 3.1 | 159, 192 | Refused | 24, 26 |
| | New | 0, 0.6 | **1,996, 864** | 4,829, 3,336 | **35, 37** |

Under the stalls, reads were refused as often as writes, and the busiest lane ran 50 to 56% of the time beside the 30% in which it was stopped. So the limit was one shard, and not the log.
**The new window then held that overload instead of shedding it,** and the backlog stood at the clients for seconds.

A set with 30 ms of jitter on every link gave nothing. It acted as a steady delay, with a floor of 140 ms at the median, and the loading outlasted the time that our script allowed.

The cluster cost 25 core-hours.
