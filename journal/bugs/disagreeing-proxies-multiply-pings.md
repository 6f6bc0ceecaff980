# Proxies that disagreed multiplied a batcher's pings

**How it showed.** In an independent review, one of 1,000 new seeds of `gridlog-sim --large` failed. A batcher's pings doubled about every 2 ms, to over 400,000 in that time. No release had the bug.

**Cause.** Two proxies each said that it was the active one. Every pong comes with that word, and each change of it gives the batcher a new pool. The new pool kept the time
of the last ping, but not that of the last repeat, which a large cluster sends while a pong is overdue. So each change sent the repeat again, and one pong could cause two pings.

**Fix.** A pool inherits the time of the last repeat too. A first guess was that every new pool pings at once. Spacing the changes hid the storm, but a script showed that guess to be wrong.

**Test.** `proxies_that_disagree_cause_no_storm_of_pings_while_a_pong_is_overdue`.
