# status-prints-a-time-that-is-refused

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** `--at` refused the time at which a window ended.

**Cause.** It needed a slot that was later than the time.

**Fix.** The fix of [time-includes-later-writes](time-includes-later-writes.md) makes the last slot serve for that. The time at which a window begins is now a millisecond after its first.

**Test.** `both_times_of_each_window_can_be_restored`, in the backup crate.
