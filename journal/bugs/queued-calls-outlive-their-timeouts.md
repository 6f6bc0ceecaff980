# A queued call outlived its timeout

**How it showed.** While a `Client`'s window was full of calls to a silent cluster, a further call with a timeout of 100 ms
returned only when they did, after 10 s.

**Cause.** Only the wait for a full queue had a timer. Nothing looked at a job in the queue until the window had room.

**Fix.** The worker always empties the queue into a list of its own, and fails the jobs there as `Overloaded` at their
deadlines, from one timer. A semaphore keeps the old bound on their number. The worker must be the one to decide: after a
timeout on the caller's side, the job could still be sent. The `Router` likewise ends the operations that wait for room.

**Tests.** `crates/client/tests/timeouts.rs`.

**Cost.** None that is known. Its speed was not measured.
