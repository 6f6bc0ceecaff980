# shorter-absence-is-ignored

**Found by** an independent test of healing.

**How it showed.** After `--absence 7200` and then `--absence 10`, the healer did nothing for 12 minutes.

**Cause.** The next roll call kept the time that the old period had given it.

**Fix.** Every leader node begins its roll call afresh when the absence changes, or healing is turned off or on.

**Test.** `a_new_absence_begins_the_roll_call_afresh`.
