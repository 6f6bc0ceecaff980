# time-in-a-gap-gives-later-writes

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** A time in a gap gave the state at the end of that gap, 16 s later, if the first slot after it was a change of membership.

**Cause.** The search took the slot before the first later one, even if that slot had no time.

**Fix.** It walks back to a slot that has an earlier time, and refuses if it meets a missing slot first.

**Test.** `a_slot_without_a_time_after_a_gap_does_not_stand_for_the_gap`, in the backup crate.
