# pause-misses-a-long-path

**Found by** a review of the fix of [lease-is-lost-below-a-long-path](lease-is-lost-below-a-long-path.md). Nobody has shown it on real processes.

**How it showed.** In a test of the state machine, a write that followed a lease to a path of over 4,096 bytes shrank its file while a count of a full quota had paused such writes.
No answer depends on a pause, but a stream of those writes could have kept others waiting for their refusal.

**Cause.** The pause parsed each path again, with the usual limit, and ignored one that failed.

**Fix.** It uses `Command::path_of`, as the command itself does. No other caller of `Path::parse` needs to accept a followed path.

**Test.** `a_pause_delays_a_write_that_follows_a_lease_beyond_the_longest_path`, which also checks that format 4 still refuses the write.
