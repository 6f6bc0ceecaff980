# A dead shard failed a whole batch

**How it showed.** An independent test of the Go and Python clients ran a batch of 10,000 calls with one shard of two down. Of the 5,000 for the live
shard, 3,976 were not sent.

**Cause.** The first call to run out of time failed all that had not begun, so that an outage would not cost a timeout for each 1,024 calls.

**Fix.** It does so only if no call has been answered for twice as long as it waited.

**Test.** The fault case of this name.

**Cost.** Such a batch takes a timeout for each 1,024 calls to the dead shard. One that meets a whole outage halfway takes up to three.
