# healthy-batchers-are-blamed

**How it showed.** With every replica killed, the first trouble of `gridlog health` was "the batchers: none is up and in touch with the rest".

**Cause.** A batcher says that it is cut off whenever it reaches no replica, no proxy leader or no read quorum, so that its clients try another. `health` took that for the batcher's own fault.

**Fix.** While one of those parts is down as a whole, a batcher or unbatcher that is up counts as at work. The guard on changes of membership is unchanged.

**Test.** `batchers_are_not_blamed_for_peers_that_are_down` in `crates/log/client/tests/health/causes.rs`.

**Cost.** Batchers that are truly cut off meanwhile show only as `link_cut`, until the other part is back.
