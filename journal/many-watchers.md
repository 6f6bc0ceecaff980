# A thousand watchers

## The problem

Each watcher polled, and a replica scanned all of the volume's changes for each. A thousand fell over a second behind at 25,000 changes a second.

## Options

| Option | Result |
| --- | --- |
| Replicas keep subscriptions and push | Nodes would hold state for each watcher, and need their own failover, flow control and merging of lanes. Not built |
| One question with many filters | A question may take 5 KiB, and a replica would build an index for each. Not built |
| **One feed for the volume in the client library, matched there** | Chosen. Nodes do not change, and the gateway and Rust programs share the code |

Sharing only moves a watcher's own cursor. A watcher that is too far behind, or whose shared feed has failed, polls as before. So no new
error or way of resuming was needed. Under eight watchers do not share, since a replica then sends only what concerns them.

Followers of a stream at a gateway share one follower's polling. Each still makes one read of its own for each page, which keeps its read linearizable.

## Figures

The runs are those of [fast clients](shared-streams.md). A thousand Go watchers each had a directory of a volume in eight ranges. The lag runs
from the start of the write, so it includes the write's latency, in a Go process that also ran 4,096 writers. Every change was delivered.

| Offered a second | | Written a second, in thousands | Median lag, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 50,000 | Before | 27, 25, 25 | 1,220, 1,075, 1,002 | 1,747, 1,592, 1,507 |
| | After | 49, 50, 50 | 26, 18, 17 | 147, 127, 76 |
| 500,000 | Before | 29, 29, 35 | 1,242, 1,378, 1,385 | 1,767, 1,958, 1,930 |
| | After | 116, 132, 156 | 45, 43, 35 | 175, 111, 123 |

The writers also gained from the shared stream, so this is not the feed's gain alone. **The aim of 20 ms at 500,000 is not shown:** the writers
could not offer that. With 4,096 in flight, their own latency accounts for 26 to 35 ms of the last row. A load from Rust would separate the two.

## Half a million changes a second

The changes now come from a Rust process, so the lag is that of one write and of the feed. At 50,000 a second it was 6.5 to 8.7 ms, with a p99 of 11 to 26.
At 500,000 the median was 478, 916 and 995 ms, and the p99 hardly more. All watchers were equally late, which points at the one task that pulls the feed.

That task put each change in a B-tree, copied it twice, and looked up every prefix of its path. It now sorts whole pages, copies once, and looks up
only prefixes of a length that some watched path has. That alone gave medians of 82, 853 and 48 ms.

A replica ends a page after about 1,600 changes, so a round of four uneven lanes holds under 10 ms of them. The task fetched a round, matched it and
woke a thousand watchers, all in turn. So in `20fd9d57` the next round is fetched while the last is matched.
**That has not been timed on 32 cores, so the aim is still not shown.** Four busy cores have no room for a second task, and showed no clear gain. At 180,000 a second
the medians went from 728, 594, 1,059 and 619 ms to 661, 495, 758 and 1,029. At 100,000 they went from 16 and 16 ms to 28 and 20.
It was reverted, and is the first thing to time on an idle machine.

## On quiet cores

We guessed that the pulling task waited behind the watchers that it had woken. In `8e049ffb` a second task wakes them, and then pauses for each. Lags in ms at 500,000
changes a second, on 32 quiet cores, in trials of 1.5 s. Every change was delivered.

| | Median | p99 |
| --- | --- | --- |
| **One task** (`1d427fa9`) | 34, 20, 16 | 217, 149, 102 |
| A second task, no pause | 19, 17, 16 | 176, 114, 128 |
| With 3 µs for each watcher | 20, 18, 16 | 83, 184, 103 |
| With 6 µs | 20, 21, 20 | 173, 155, 135 |

That is no gain beyond the noise, so it was reverted. On a quiet host one task keeps up, and the earlier medians probably showed a busy host. The median is about at the aim, and the
p99 is far from it. Its cause was not measured: the next step is to time the writes themselves. At 50,000 a second the median was 5.8 to 6.6 ms, and the p99 10 to 14.
