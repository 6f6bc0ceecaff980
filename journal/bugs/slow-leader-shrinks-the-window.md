# slow-leader-shrinks-the-window (fixed)

**How it showed.** At the peak on 94 machines, writes fell to between a tenth and a third for 2 s, while reads went on. A standby then took over. The leader's log was lost, so this cause is an inference.

**Cause.** A proxy has one ask at a time, and a slot takes a quarter of its window. The window is what passed in the last 50 ms and a few round trips. If the leader grants fewer than four slots in that time, the window shrinks to its least.
Reads do not notice, since each slot that is granted is chosen promptly.

**Fix.** That time now covers at least eight waits for a grant, and flow control counts the wait as service.

| `gridlog-sim growth`, 30 × 12 at 3.9 million a second | Writes' p50/p99, ms | Reads |
| --- | --- | --- |
| `slow-leader`, before | 100/395 | 10/17 |
| `slow-leader`, after | 28/335 | 10/15 |
| A leader that runs for a fifth of the time, before | 52/91 | 10/16 |
| The same, after | 40/70 | 10/17 |
| Two proxies of twelve that run for a fifth of the time, after | 13/18 | 10/13 |

**What is left.** A slot still has at most a quarter of the largest window, so 20 grants a second probably cannot carry the peak. Larger slots or a quicker handover were not tried.

**Test.** `a_proxy_keeps_up_behind_a_leader_that_is_slow_to_grant_slots` left 376 of 500 writes out of the log before.
