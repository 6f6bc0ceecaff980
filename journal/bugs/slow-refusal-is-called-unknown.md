# A slow refusal was called unknown

**How it showed.** On a very busy machine, two tests in which one client uses another's session got `unknown` where they expect `denied`.

**Cause.** The client sends a write again if it has had no answer for a while. The refusal of the first attempt then ended the call at once,
while the second was still unanswered, so the client could not say that nothing had been done. That is never false, but it hides the reason.

**Fix.** After `denied` or `invalid` for an earlier attempt, the call waits for the answer to the latest. It is still `unknown` if an attempt was really lost.

**Test.** `a_write_whose_refusal_comes_after_it_was_sent_again_is_not_left_in_doubt`.

**Cost.** Such a call ends a little later.
