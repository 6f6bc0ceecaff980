# A session that had been closed was reported as not closed

**How it showed.** By reading. If the answer to `close_session`, or to a gateway's `CloseSession`, was lost, the caller got
`unavailable`, "and nothing was done". The session could be closed by then, or be closed later, in the middle of its writes.

**Cause.** The library kept track of unanswered attempts for every request, but let them put only writes in doubt.

**Fix.** A close with an attempt that has not been refused fails as `Unknown`. Closing again is harmless.

**Test.** `a_close_whose_answer_is_lost_is_not_told_that_nothing_was_done`.

**Cost.** None.
