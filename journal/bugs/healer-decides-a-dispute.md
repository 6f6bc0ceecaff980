# healer-decides-a-dispute

**How it showed.** An independent review let a replaced replica and its successor differ, while the shard's third replica was down. The healer removed the old one.
That left one copy, which may have been the wrong one.

**Cause.** Vetting lets an operator end a dispute with one copy left. The healer passed through the same vetting, with a roll call from before the dispute in which the successor still served.

**Fix.** The healer removes no replica that another's report names as its opponent. Those are the reports that vetting reads, so the two cannot differ.

**Test.** `the_healer_does_not_decide_a_dispute`.
