# opening-watches-hold-up-a-call

**Found** while looking for the cause of a failure of [python-watches-stall-their-client](python-watches-stall-their-client.md) in CI, with 1,500 watches. That run's message was not kept, so this is its likely cause, and not a proven one.

**How it showed.** With syncs of 500 to 700 ms, the case's first `stat` took 1.0 to 1.5 s, even beside 300 watches. With no watches it was quick.

**Cause.** There were two mistakes.

- A shared stream counted its idle second from the start of its last call. After a `mkdir` that took over a second, it ended within 20 ms of the answer, just as the `stat` was about to join it.
- A call that misses its stream is sent from the loop's pool of threads. Watches were opened in that pool too, and 50 of them had filled it. Each took about two syncs to open.

**Fix.** A stream's idle time begins once it has no call. Watches are opened in a pool of their own.

**Wrong guesses.** Holding the interpreter's lock for 300 ms beside 3,000 watches caused no collapse. Freezing the cluster's disk for 3 s at a time, once the watches were opening or open, delayed no `stat`.

**Test.** `test_watches_that_are_slow_to_open_hold_up_no_call_that_has_missed_its_stream`.

**Cost.** Up to 32 more threads in a program that also uses the loop's pool.
