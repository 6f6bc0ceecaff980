# many-batchers-overdraw-a-window (open for the start of a flood)

**How it showed.** It was known from the design, and no test had enough batchers. In the allocator's model, a flood of requests that take 2 ms each made a quiet tenant
wait for 10 ms if it came through 3 batchers. Through 300 batchers, the wait was 641 ms for as long as the flood lasted, and the quiet tenant was refused.

**Cause.** A tenant's window is divided between its batchers, and a batcher with nothing in flight may send one request of any size. Without that rule, a request that is larger than
a batcher's part would never be sent. So the queue held at least one request for each batcher that the flood used. A sidecar counts as a batcher.

**Fix.** No window can be smaller than one request, so a grant can now close a window, and the resource opens a few at a time (`flow/src/allocator/turns.rs`).
Batchers report what their next request costs. A tenant's batchers take turns only if all of these hold:

- Another tenant uses the resource, and this one has more than 16 batchers.
- One request from each of those batchers is more than twice its share.
- It has had more than twice its share in the queue.

A resource does not wait for a turn to be used, so the log and a shard cannot wait for each other. The batcher keeps it until it has sent a request.
At first it did not, and an independent review showed that a flood of writes, which need a turn at both, then got as little as 3% of the capacity. The first in line may exceed the share, so no batcher starves. Turns end 2 s after the last was denied.

| 300 batchers in the model, with a flood of five times the capacity | Longest wait before | After |
| --- | --: | --: |
| Requests of 0.5 ms | 175 ms | under 100 ms |
| Requests of 10 ms | 3 s | under 100 ms |

The first design lacked the second condition, and charged each turn for its whole window. We forced it on for any number of batchers, and 28 of 100 seeds of `gridlog-sim --service` missed the promise: after one stall, an honest tenant took turns for good.
With that mended, and forced on, 2 of the same seeds miss, which is as many as without it. No cluster of real processes with over 16 batchers was tried.

**What is left.** The resource must hear of a flood before it can close a window. A flood that begins at hundreds of batchers in the same moment still gets one request through each, and the quiet tenant waits once for all of those.
A flood can repeat that after a pause. To prevent it, every idle batcher would have to ask before its first request, which would add a round trip to most requests of a lightly loaded cluster.
Asking only for large requests would not do. Those of the test have the usual list price, and prove dear only when they run, so the start of that flood looks just like a step to the peak, which must not be held back.
A tenant that arrives beside a lone flood waits once in the same way.

**Tests.** `writes_that_need_turns_at_two_resources_keep_them_busy`, `large_requests_delay_a_quiet_tenant_no_longer_through_hundreds_of_batchers_than_through_few`, `batchers_that_take_turns_keep_the_queue_short_and_the_resource_busy`,
`every_batcher_that_keeps_asking_gets_a_turn_however_seldom_it_asks` and `a_batcher_sends_nothing_through_a_closed_window_and_asks_for_a_turn` must pass.
`a_flood_that_begins_at_hundreds_of_batchers_at_once_is_held_back_within_500_ms` is expected to fail.

**Cost.** Grants and reports have new fields. While a tenant's batchers take turns, its requests wait for a ping or more. If pings are 40 ms apart, as with 300 batchers, the flood left up to a third of the resource unused in the model.
