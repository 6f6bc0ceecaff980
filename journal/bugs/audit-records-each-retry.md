# audit-records-each-retry

**Found by** an independent test of the fixes to keys.

**How it showed.** One delete of a volume, while its shard was paused for 8 s, left 52 records. The first fix of audit-record-has-gaps
brought this in.

**Cause.** A batcher recorded every attempt, and equal records were no longer dropped.

**Fix.** A batcher remembers the numbers of its last 64 audited writes, and records each once.

**Test.** `a_write_is_a_resend_only_under_the_same_number_and_with_the_same_effect`.
