# Periodic work has its own deadline

## The problem

The thread that writes checkpoints waited for a job with a timeout, and took a checkpoint step only when that wait
timed out. Each job began the wait again. The replica role sends it a job, a request for partition statistics, every
20 times `patience_ms`. So:

| Wait | Starved when | What an operator saw |
| --- | --- | --- |
| 250 ms, when idle | `patience_ms` is 12 or less | No checkpoint ever. Moves hung, and the log was not trimmed |
| 2 s, after a full disk | `patience_ms` is under 100 | Checkpoints never resumed |

At the default of 100 the second pair of timers tied, and the right one happened to win.

An independent review found it. Our checks missed it because the simulator steps the executor itself and never runs
this loop, and no test of real processes that needed a checkpoint changed `patience_ms`.

## The options

- **Ask for statistics less often, or from another thread.** That mends one instance. Any other job would do the same.
- **A thread for checkpoints alone.** Loading, state transfer and checkpointing all replace the same files, and one
  owner is what keeps them apart.
- **A deadline that jobs do not move.** Chosen. The loop takes up to 64 waiting jobs, then a step if one is due, so
  neither starves the other. The journal writer already worked this way.

## The same pattern elsewhere

We read every wait with a timeout outside tests, and each pair of timers of which one must fire first. The other
waits (the vote log, the journal, early replies, the gateway) keep absolute deadlines or do their work on every turn.
Three pairs depended on `patience_ms`. All three were found by reading, and not seen to fail:

- A replica that loads a peer's checkpoint renewed its hold on the peer's journal every 3 *adaptive* timeouts, which
  can be 60 configured ones. The hold lasts 30. The period is now a tenth of the hold.
- A watch was renewed every 100 timeouts and expires after 15 minutes, so it lapsed from `patience_ms = 9000` up. The
  period is now at most a quarter of its life.
- Memory was given back after a move at the next five requests for statistics, which at a short timeout were over
  before the memory was free. It now has its own interval.

The rule: derive a renewal's period from the lifetime that it renews, and never run one task on another's timer.
