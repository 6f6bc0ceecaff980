# member-that-returns-stays-down

**Found by** an independent test of the log's core.

**How it showed.** A member of a shared process was moved away and back within 3 s. `gridlog host` never started it again, and said nothing.

**Cause.** `Supervisor::keep_running` learns that a member has ended alone only by finding it absent from a membership, for which it asks every 3 s.

**Open.** No fix has been tried. The next step is to have the process tell its launcher which members have ended.

**Test.** The fault case of this name is expected to fail.
