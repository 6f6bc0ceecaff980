# altered-memory-panics

This bug is narrowed, and stays open.

**Who found it.** An independent test that [altered a replica's memory](altered-snapshot-replaces-the-good-file.md).

**How it showed.** A replica panicked when it reviewed the expiry of a session whose ID had been altered. That ended its node's other roles.

**Cause.** The removal of a session asserted that the table, the queue of reviews and the tenants' counts agree.

**Fix, in part.** Each of those three checks now reports an alteration, so the replica stops answering and loads its own disk.

**What remains.** An altered length or index, such as one inside a page of names, can still fail a bounds check. That has no test.

**Test.** `the_review_of_an_altered_session_reports_it_and_does_not_panic`.

**Cost.** None.
