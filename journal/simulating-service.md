# A simulator that judges service

Run it with `cargo run --release -p gridlog-sim -- --service`. It was built together with [flow control](one-flow-control.md).

## The problem

The simulator saw none of three collapses. Its machines were infinitely fast, and it asked for progress only after every fault had ended.

## What it does

Every event loop, lane, link and disk takes time. Each seed draws the true costs, and which resource is narrowest. Open-loop clients
use the real library, with a sidecar, two tenants, default pages and the planner. A seed measures its cluster's capacity, and then
judges recovery, liveness under lasting faults, overload or fairness. A second under test repeats the requests of a second before the fault,
so their tails can be compared. Records are 100 to 200 times as slow as real ones, so that a seed takes about a second.

With `--collapse`, a seed fails only if a third of its load is lost. We added it because a tenth of the seeds missed the full promise.
For the figures below, the limit was a half. [What CI demands now, and later figures](bugs/flow-promise-is-not-kept.md), are on the bug's page.

## How many seeds pass

| Standard | Fresh seeds | Fail |
| --- | --: | --- |
| No collapse | 100,000 | 6. In five, the log was narrowest, and both tenants renamed the same files. In one, long pages piled up at the replicas after a burst |
| The full promise | 2,000 | 205: fairness 73, overload 63, work conservation 39, recovery 29, liveness 1 |

The 100,000 came before fixes for both causes, and those are unproven. In worlds like the five, the fixes made seconds that lose 30% of their load about
two fifths rarer, so some seeds probably still collapse. Sending votes first, and keeping the log's horizon shorter, each helped further. The shorter
horizon got requests refused on a real disk with uneven syncs, so we did not keep it.

Work conservation first demanded that one resource be busy for 95% of the time. Where several disks share the work, none is, even without flow control.
Counting the time in which any was busy turned out to pass nearly anything, as an independent review showed. Such a seed is now compared with a twin that has no windows.

## Does it find the old collapses?

The old code is gone, so each planted bug imitates it.

| Planted bug | Seeds that collapse |
| --- | --: |
| None | 0 of 200 |
| Long answers are held to a fixed rate | 89 of 200 |
| Votes are repeated on a fixed timer, without a budget | 5 of 1,000, and one of those is among the first 200 |
| A leader that is cut off from the acceptors stays | 3 of 200 |

**At first it did not find the third.** The fault was drawn too seldom, and the planted bug was too mild. [Both are mended](lasting-faults.md#the-leader-that-was-not-found).

## What it found

- A replica that answers pings, but cannot reach an unbatcher, keeps getting work, and its answers are lost for as long as the cut lasts.
  The replica now names that unbatcher to the batchers.
- A proxy leader's window followed a disk that was slow only because of that window.
- A proxy leader that cannot reach the replicas keeps getting work, which is then about 50 ms late. [That is mended now](lasting-faults.md).
