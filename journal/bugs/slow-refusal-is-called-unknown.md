# A slow refusal was called unknown

**How it showed.** On a very busy machine, two tests in which one client uses another's session got `unknown` where they expect `denied`.

**Cause.** The client sends a write again if it has had no answer for a while. The refusal of the first attempt then ended the call at once,
while the second was still unanswered, so the client could not say that nothing had been done. That is never false, but it hides the reason.

**Fix.** After `denied` or `invalid` for an earlier attempt, the call waits for the answer to the latest, and meanwhile sends no other.
It is still `unknown` if an attempt was really lost. That includes one whose node the session has left, as it may after 500 ms without any answer.

**Test.** `a_write_whose_refusal_comes_after_it_was_sent_again_is_not_left_in_doubt`.

As first written, that test never passed. It had every refusal take 700 ms from a log that was not known to be slow, so the session left its nodes
and lost their answers, and `unknown` was right. It now tries 400 ms, and 700 and 2,500 ms with a slow log, with the same demands. The last showed that a call which went on
sending never got out of doubt. The tests with real processes that demand `denied` of a write now give their client so much patience that it stays where it is.

**Cost.** Such a call ends a little later.
