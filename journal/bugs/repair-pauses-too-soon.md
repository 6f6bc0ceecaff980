# repair-pauses-too-soon

**How it showed.** At the full rate on 94 machines, a zone returned and the healer copied votes for 8 s. The attempt to grow the grid then failed, because the last slots did not fit in its pause of the log.

**Cause,** as read from the code. The leader paused the log after any one round of copying that gained less than an eighth, however far behind the heirs were.

**Fix.** A repair [waits for a quick round](../returning-under-load.md#when-to-pause).

**Test.** `a_repair_does_not_spend_its_pause_while_copying_is_slow_for_a_moment`. The planted bugs `healer-pauses-too-soon` and `healer-never-pauses` were both caught.
