# full-log-stalls-a-second-change

**Who found it.** An independent test of the operator's commands.

**How it showed.** While the log was full, a change of membership straight after another hung for 30 s.

**Cause.** A new epoch's leader does not yet know that the log is full, and gives out ticks that the acceptors refuse. The next change paused behind them, and then waited for the last of them to be committed.
The next ballot dropped those slots, and a full log gives out no more.

**Fix.** A change waits for no slot beyond the last that the present term has given out.

**Tests.** The script `a_change_does_not_wait_for_a_tick_that_a_full_log_has_dropped`, and the fault case of this name.
