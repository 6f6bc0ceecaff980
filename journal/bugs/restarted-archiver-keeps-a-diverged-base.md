# restarted-archiver-keeps-a-diverged-base

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** A divergence was repaired while the archiver was stopped. It kept the wrong base, and the newest moment could not be restored.

**Cause.** The reasons for a new base lived only in the process.

**Fix.** It takes a base at each start, as the manual said.

**Test.** `a_restarted_archiver_goes_on_where_it_was_and_takes_a_base`.

**Cost.** Each restart copies every shard once.
