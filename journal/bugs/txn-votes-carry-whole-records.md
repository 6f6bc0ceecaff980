# txn-votes-carry-whole-records

**Found by** a review, and shown by an independent test of tenants.

**How it showed.** Sixteen tenants each kept 100 transactions in flight, with 16 exchanges of 8 KiB files in each. A replica took 454 to 499 MiB against a bound of 384, and a quiet tenant got `no_space`.

**Cause.** A compound write stated whole records in its first votes, and each record of an exchange twice. Its footprint allows 2 KiB for a step, and nothing paces first votes.

**Fix.** From format 5 on, a file's large details are stated only if they travel or change. If a participant's legs still exceed the footprint, its first vote only claims their size. They follow in a later vote, once the log has admitted the claim.

A transaction has at most eight later votes, and two may be needed for quotas. So only those of up to six participants defer their legs. Every participant counts the whole footprint, so a wider one has counted 14 KiB or more for each step.
A payload for each leg, as a plain rename has, would need up to 128 later votes.

**Test.** `no_first_vote_is_larger_than_its_transactions_footprint`.

**Cost.** One more trip through the log for each participant that defers.
