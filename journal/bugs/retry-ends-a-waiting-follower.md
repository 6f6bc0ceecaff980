# retry-ends-a-waiting-follower

**Found by** reading the fix of [forks-end-an-asyncio-follower](forks-end-an-asyncio-follower.md), which caused it.

**How it showed.** A Python follower that waited for its stream to be made raised `NotFound` after one failed attempt, such as a gateway's restart or a fork causes.

**Cause.** A long poll is sent again without its wait, and only a read with a wait takes an absent stream for an empty one.

**Fix.** A follower that gets `not_found` for such a read asks again with the wait. If records were deleted, that read says so at once.

**Test.** `test_a_follower_goes_on_waiting_for_its_stream_after_a_failed_attempt`.
