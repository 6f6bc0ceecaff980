# acceptor-never-takes-its-seat

**How it showed.** `member replace` never ended if the new acceptor's syncs took 220 ms, or everyone's took 120 ms. All other changes were refused meanwhile.

**Cause.** The log pauses while the new acceptor copies and syncs the last slots, and the pause was a fixed 200 ms. When it ran out the log moved on, and so did the target. A log that grew by
128 slots during each round of copying was never paused at all.

**Fix.** The first pause is as short as before, so a node that has failed holds up no writes. If it runs out, the log runs on, and the leader times how long the new acceptors and the replicas take to
hold that pause's last slot. The next pause may last twice that long, and at least twice as long as the last, up to 30 s. The change fails, and names the slow node, if the slot takes over 30 s. The log also pauses once the copying
has stopped gaining on it.

A change that arrived during a slow election failed as soon as the election ended, because its own timers had run meanwhile. They now count only the time for which it has been asking.

**Why it is safe.** The entry is proposed under the same conditions as before: the log is paused, all its slots are chosen, and the new acceptors and the replicas that stay have reported the last one as durable.
Only the moments at which a pause begins and ends have changed. The entry takes its roster from the term that proposes it, however many elections the change has outlasted.

**Test.** The scripts `an_acceptor_with_a_slow_disk_takes_its_seat`, `an_heir_takes_its_seat_though_the_log_grows_far_during_each_round_of_copying`, `a_change_outlasts_an_election_that_waits_for_a_slow_disk` and
`an_heir_whose_disk_hangs_costs_one_short_pause_and_the_change_then_fails`, with the planted bug `change-does-not-wait-for-heirs`. The fault suite's case of this name now also runs with syncs of 2.5 s. In two runs each, the replacement took 10 s with that on
the new disk, and 48 and 50 s with it on every disk.

**Cost.** On slow disks writes pause for several syncs, and are refused once that has lasted a second. If a disk hangs during a long pause, writes wait until that pause runs out, for 30 s at most.
