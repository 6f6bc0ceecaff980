# leaders-duel-on-slow-disks

**How it showed.** An independent review repeated [stranded-leader-keeps-its-office](stranded-leader-keeps-its-office.md) with slow syncs at the acceptors. The two leaders, which could not reach each other, deposed each other every 0.6 s
for as long as the fault lasted, and nothing was read or written. That happened in 5 of 5 runs with syncs of 300 and 1,000 ms, and in none of 4 with 20 and 100 ms.

**Cause.** A standby that cannot ask the leader asks the acceptors when they last heard from it. A new leader gives out no ticks until the votes that it has recovered are chosen, so it was silent for a sync. The standby took that for its death.

**Fix.** While a term has no room for a tick that is due, and its leader is effective, the leader tells the acceptors of its progress, as it already does while the log is full. No rule for votes, promises or quorums has changed.

**Test.** The script `leaders_that_cannot_reach_each_other_do_not_depose_each_other_on_slow_disks`.

**Cost.** One small message to each acceptor in place of each such tick.
