# A dead shard failed a whole batch

**How it showed.** An independent test of the Go and Python clients ran a batch of 10,000 calls with one shard of two down. Of the 5,000 for the live
shard, 3,976 were not sent.

**Cause.** The first call to run out of time failed all that had not begun, so that an outage would not cost a timeout for each 1,024 calls.

**Fix.** It does so only if no call has been answered for twice as long as it waited.

**Test.** The fault case of this name.

**Cost.** Such a batch takes a timeout for each 1,024 calls to the dead shard. One that meets a whole outage halfway takes up to three.

## Why the case then failed by chance

It had failed 7 runs of 20 on two busy cores, and nobody had traced that. Five runs at once beside eight busy loops, on two cores, brought it back: 3 of 5 failed, and 3 of 3 in another try. Both causes were in the client.
Each refusal for the dead shard marks the gateway as due for a health check, and all tasks wait for one check.

| Cause | Evidence | With it mended |
| --- | --- | --- |
| The shared check had the deadline of whichever task came first, which was often about to end. It then failed for all, and the connection was replaced | Every failed check was a short one, 80 to 348 in a run | The failed checks and new connections nearly vanished, but 5 runs of 5 still failed |
| After a check had passed, a task looked again, found that another refusal had come, and waited for the next. Under a steady stream of refusals it never got to send | The calls that failed had been sent with no time left | 5 runs of 5 passed |

We had first guessed that calls fell back to a small pool of threads. Only ten a run did. The fault case is unchanged, and `test_a_task_goes_on_after_its_check_though_other_calls_keep_failing` has both causes.
