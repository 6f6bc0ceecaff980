# retry-after-forget-ends-a-follower

**Found by** an independent test of the clients' fixes. It showed in two runs of two, and its control passed.

**Cause.** The retry drops `wait`, so `last_delete` is ignored, and `Cursor.wait` catches only `NotFound`.

**Fix.** After either error of a retry, the follower asks again with its wait and its `last_delete`, and only that answer counts.
Keeping the wait in the retry would bring back [forks-end-an-asyncio-follower](forks-end-an-asyncio-follower.md). Go and Rust keep both in a retry.

**Test.** `test_a_follower_that_retries_across_a_forget_fails_only_if_it_has_missed_records`.

**Cost.** One more read before a true `Trimmed`, and only after a retry.
