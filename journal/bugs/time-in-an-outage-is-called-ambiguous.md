# time-in-an-outage-is-called-ambiguous

**Found by** a reading of the code, and then an independent test of the operator's tools.

**How it showed.** `--at` refused every time within a failover, saying that the leaders' clocks had passed it more than once. No clock was wrong.

**Cause.** A new leader stamps the no-op that fills a hole with the present, and older slots follow it.

**Fix.** A later slot with an earlier time counts only if its ballot is no older. The result is the slot before the hole, which is where the replicas stood at that time.

**Test.** `a_time_within_a_failover_is_the_slot_before_the_first_hole`, in the backup crate.
