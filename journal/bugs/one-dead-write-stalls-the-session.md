# One write to a dead shard stopped a session's other writes

**How it showed.** With one shard dead, one write was sent to it through a gateway. Once 16,384 more had run, a healthy volume
got no writes until that one timed out.

**Cause.** A write kept its number while it was retried, which held the session's floor down. A partition refuses a
session's writes once it keeps 16,384 of its results.

**Fix.** A write whose every attempt has been refused, the last because its shard is down, gives its number up and takes a new
one for its next attempt. No attempt under the old number can run, which is the same fact that a definite error rests on.

A write that may have run must keep its number and session. When it has lagged for half of `patience` and 8,192 others have
overtaken it, later writes go to a new session, as in the Go and Python clients. The old session is renewed until its
writes have ended, and is then closed. The wait keeps a fast client from changing sessions whenever one shard is a few
milliseconds behind.

**Tests.** `a_write_that_a_dead_shard_certainly_has_not_got_does_not_hold_the_floor_down`,
`later_writes_leave_the_session_of_a_stuck_one_which_is_closed_once_that_has_ended`, and
`a_write_that_may_have_run_keeps_its_number_though_its_shard_is_then_down`, which guards the fix.

**Cost.** A client may hold up to eight more sessions, and its writes wait for one trip through the log when it opens one. Writes
that are already numbered stay in the old session. So if more than 16,384 reach one partition before the change, which
takes a larger window than a gateway's or over 300,000 writes a second, the excess still waits for the stuck write.
