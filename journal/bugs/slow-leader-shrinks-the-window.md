# slow-leader-shrinks-the-window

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

A slot has at most a quarter of the largest window, so few grants a second could not carry the peak. That limit [now rises with the wait for a grant](../stalling-hosts.md).

**Test.** `a_proxy_keeps_up_behind_a_leader_that_is_slow_to_grant_slots` left 376 of 500 writes out of the log before.

## The starved leader did not hand over

At 60% of the capacity, 40 of 40 seeds of `gridlog-sim --service --starved --leader` served well. With `--overload`, which offers 130%, the starved leader still led after 10 s in 6 seeds of 24.

**Cause.** A leader gives way to a standby whose usual delay is shorter by a quarter, or by half in a large cluster. Both delays include the queue at the acceptors, up to 50 ms, so a long queue hid the difference.

**Fix.** A leader also gives way if, without the disks' part, its delay is over twice the standby's plus 10 ms. That was already the rule of an idle large cluster. Four of the six seeds now pass.

In seed 11 the leader was only 5 ms late on average, which is below that margin. In seed 13 it was 36 ms late, and we did not trace why it stayed.

**Second fix.** A leader now [judges its own stalls](../stalling-hosts.md#the-handover) apart from any queue. The seeds from 0 to 17 all pass, and `every_starved_leader_hands_over_in_an_overloaded_cluster` holds those two.
