# many-batchers-overdraw-a-window (open)

**How it showed.** It was known from the design, and no test had enough batchers. In the allocator's model, a flood of requests that take 2 ms each makes a quiet tenant
wait for 10 ms if it comes through 3 batchers. Through 300 batchers, the wait is 641 ms.

**Cause.** A tenant's window is divided between its batchers, and a batcher with nothing in flight may send one request of any size. Without that rule, a request that is larger than
a batcher's part would never be sent. So the queue holds at least one request for each batcher that the flood uses. A sidecar counts as a batcher.

**What was considered.** Nothing was changed. A batcher could pause after an overdraft until its part had paid for it. That would not stop the first request of each, and it would
slow a lone tenant's imports, whose window starts small. A real fix has the resource grant whole large requests to one batcher at a time, which is a new protocol.

**Test.** `large_requests_delay_a_quiet_tenant_no_longer_through_hundreds_of_batchers_than_through_few` is expected to fail.
