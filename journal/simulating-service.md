# A simulator that judges service

**It is built on [the new flow control](one-flow-control.md), and was set aside with it.** At commit 93f5983, run
`cargo run --release -p gridlog-sim -- --service`.

## The problem

The simulator saw none of three collapses. Its machines were infinitely fast, and it asked for progress only after every fault had ended.

## What it does

Every event loop, lane, link and disk takes time. Each seed draws the true costs, and which resource is narrowest. Open-loop clients
use the real library, with a sidecar, two tenants, default pages and the planner. A seed measures its cluster's capacity, and then
judges recovery, liveness under lasting faults, overload or fairness. A second under test repeats the requests of a second before the fault,
so their tails can be compared. Records are 100 to 200 times as slow as real ones, so that a seed takes about a second.

With `--collapse`, a seed fails only if more than half of its load is lost. We added that because a quarter of the seeds
still miss the full promise, most of them by leaving the narrowest resource a little idle.

## Does it find the old collapses?

The old code is gone, so each planted bug imitates it. These are of 600 seeds, before the last few fixes.

| Planted bug | Seeds that collapse | Seeds that miss a promise |
| --- | --: | --: |
| None | 3 | 144 |
| Long answers are held to a fixed rate | 115 | 407 |
| Votes are repeated on a fixed timer, without a budget | 18 | 172 |
| A leader that is cut off from the acceptors stays | 2 | 152 |

**At first it did not find the third.** The fault was drawn too seldom, and the planted bug was too mild. [Both are mended](lasting-faults.md#the-leader-that-was-not-found).

## What it found

- A replica that answers pings, but cannot reach an unbatcher, keeps getting work, and its answers are lost for as long as the cut lasts.
  The cure, in 93f5983, has the replica name that unbatcher to the batchers. The present code has no such cure. It cannot happen where
  each batcher is its own unbatcher.
- A proxy leader's window followed a disk that was slow only because of that window.
- A proxy leader that cannot reach the replicas keeps getting work, which is then about 50 ms late. [That is mended now](lasting-faults.md).

One of the seeds from 0 to 199, which its test runs, collapsed when they were last run. It was seed 125, which kept its narrowest resource only 47% busy.
