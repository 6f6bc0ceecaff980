# A frozen shard was refused late

**How it showed.** The check of the promises froze every replica of a shard. New writes were still logged, and ended as `unknown`, for 1,250 to 1,300 ms.
Promise D27 gives a second. Replicas that were killed were refused in time.

**Cause.** A batcher counted the second from when it gave the replicas up. A broken connection shows at once, but silence takes 300 ms.

**Fix.** The second begins with the first ping that no replica answered. No more than those 300 ms count, since a batcher that has itself been paused may have answers waiting.

**Test.** `the_time_that_it_takes_to_notice_a_frozen_shard_counts_towards_its_second`.

**Cost.** When all of a shard's replicas stall for 1 to 1.3 s, the requests that come after the first second are refused. They used to be served late.
