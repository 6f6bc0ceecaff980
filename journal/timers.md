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

## Timers of two nodes

That rule holds only within one node, and a second review showed it. Each node has its own `patience_ms`.

- Replicas at 2000 reported their durable slot every 10 s, and a leader at 100 forgot a report after 2 s. The log was
  never trimmed.
- A leader at 5 gave replicas 20 ms to save the last slot, and an idle replica saves every 100 ms. No replica could be removed.

The simulator missed both. Its nodes differed by at most 4 times, and it only asked that clients finish, which they do
over an untrimmed log.

| Option | Why not |
| --- | --- |
| Put `patience_ms` in the log | It could no longer be tried on one node, or raised to rescue a cluster that cannot elect |
| Send the period in each message | Five formats change, and a slow sender decides how long a stale report is believed |
| Fixed periods | A slow network needs longer lifetimes |
| **A floor under each lifetime, and a cap of a third of that floor on its period** | Chosen. It holds for any two settings, with no new messages |

`protocol/src/timeouts.rs` names the five pairs that we found: the durability report, the report of a full disk, a
standby's ping, the hold during state transfer and a migration's chunk. It also has the waits of a change of membership,
whose unit is now at least the save interval. We did not make the leader ask for an immediate save, which would only
shorten a rare pause by up to 100 ms.

The simulator now draws values 25 times apart. After the faults it requires that every acceptor trims the log, and that a
replica can be added and then removed in three attempts each. The old code failed 28 of 1,000 seeds: one never trimmed,
and 27 could not change the membership. With the new timeouts 13 of 2,000 still failed, on a pair that we had not found by
reading. A replica counted as caught up only if its last report was at or past the trim point. With no trim slack, that point
follows whichever peers report most often, so a healthy replica always looked behind. It is now compared with the trim point at
its previous report. That check only refuses early: the change still waits until the replicas that stay have saved every slot.

The longer wait made a new pair, which only running the review's script again showed. At 5 ms the standby took the pause for a
stall and deposed the leader, so the change began again for ever. A leader now goes on answering its standbys during a
pause of its own making, and the simulator runs a cluster at that setting.

One pair is left. A candidate defers to a leader that acceptors have heard from within 1.5 of its own timeouts, and an idle leader
is heard every half of its own. A floor there would slow the failover that a low setting is meant to buy. It costs
at worst an election, when a standby cannot reach the leader.
