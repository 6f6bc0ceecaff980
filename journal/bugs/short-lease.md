# short-lease

**How it showed.** The leader was paused for 4 s just before it read a socket. A lease of 3 s that was asked for during the pause went
to a second client 0.03 s after the first had sent its request, so both believed that they held it.

**Cause.** The event loop read the clock, then read its sockets, and then gave out slots with that reading. A request that arrived during
the pause got a stamp from before it. The next stamp moved log time on by the whole pause, and the lease had ended.

**Fix.** `Host::poll` now reads the clock itself, through a function that the driver gives it. Slots are stamped only in `poll`, and every
request for one has been taken in by then. So a stamp is never earlier than the requests that it covers, wherever the process pauses, and a
driver can no longer get the order wrong. A pause *after* the reading only makes a stamp older than the time at which it takes effect.
That cannot end a lease early, since an end is also judged by a stamp.

Only stamps use the new reading. A first version used it for timeouts too. After a pause, a node then judged its peers silent before it had
read their messages, and the test of a rolling restart among freezing processes failed.

The simulator's rounds took no time, so it could not see this. Half of the pauses among its random faults now begin within a round, after the clocks are read.

**Test.** The script `a_leader_that_was_paused_within_a_round_stamps_no_batch_with_the_time_before_the_pause`, and the simulator's oracle
`LogTime`. The planted bug `stamp-from-before-the-pause` takes the fix out, and both fail: the simulator in 4 of its first 300 seeds.

**Cost.** One more reading of the clock in each round.
