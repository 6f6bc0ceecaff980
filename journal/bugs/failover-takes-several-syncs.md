# failover-takes-several-syncs (open)

**How it shows.** Promise D23 is that work has moved round a cut link within about two seconds. With syncs of 700 ms, [the check of the promises](../checking-the-promises.md) saw a cut stop reads for 7.0 s and
writes for 8.4 s on real processes. Nothing was lost, and service returned by itself. These are the longest times without an answer to a write, in a script that writes every 20 ms:

| Each sync takes | No fault | The active proxy leader cannot reach the acceptors | The leader is cut off |
| --- | --: | --: | --: |
| No time | 0.02 s | 0.36 s | 0.10 s |
| 100 ms | 0.14 s | 0.74 s | 0.54 s |
| 300 ms | 0.54 s | 1.44 s | 1.74 s |
| 700 ms | 1.14 s | 3.94 s | 3.94 s |

**Cause.** A slot that is lost with its leader or its proxy leader needs a new ballot. The acceptors sync their promises, then read back the votes that were in flight, then sync the new votes for those, and only then sync a new write.
Each step may also wait for a sync that is already under way. And a leader waits for several rounds of voting before it takes a slot for lost, since on such disks a slow slot looks the same.

**Why it cannot be fixed for every disk.** A promise must be on disk before the new leader may propose, and a vote before it counts. So a failover takes at least two syncs in a row, which is over two seconds once a sync takes one.

A reply now also waits for [its mark's sync](damaged-last-commit-passes-for-torn.md), which can double each of those steps.

**What was tried.** Recovered votes are now [served from memory](slow-syncs-make-leaders-duel.md), which saves one step. The same change makes a standby wait longer for a silent leader on slow disks.
The figures above are from before both, and the script with syncs of 700 ms still misses its limit. A wide window of recovery from a term's start did not help either.
Giving out new slots before the recovered ones are chosen would save one more step, and has not been tried: elections, changes of membership and log time rely on a term being open before it gives out a slot.

**Test.** The script `on_slow_disks_a_write_is_held_up_by_a_failover_for_only_two_seconds`, which is expected to fail.
