# election-on-slow-disks-takes-minutes

**How it showed.** Every node's syncs took 2.5 s, under a very light load. All nodes were then killed and started again. A leader was elected within 20 s, but no read
or write was answered for another minute. Any election under such disks had that outage.

**Cause.** The leader's ticks go on at 20 a second, so slow disks leave a hundred slots or more in flight. A new leader must get those chosen again before it serves, and did so
twelve at a time. Each twelve took three syncs, since a vote is read by the thread that syncs.

**Fix.** A proxy leader's pong now says how long a write quorum's disks take, as the acceptors report it. The leader recovers twelve slots at once for each 100 ms of that, and
384 at most. An acceptor takes as many more fetches. Delay on links does not count, so large values do not pile up on a thin one.

**Test.** The script `a_new_leader_recovers_all_that_slow_disks_left_in_flight_within_a_few_syncs`, in which 196 slots take six syncs, with the planted bug
`recovery-ignores-slow-disks`. With real processes, writes came back 44 and 47 s after the start, where three runs had taken 65 to 100 s.

**A bug in that fix.** An independent review found that the wider window counted only slots. After a power cut up to 256 committed slots are recovered too, and each may
hold about 1 MiB. If the disks were then slow, one acceptor loaded them all at once and one proxy leader held them all, though each may take only 128 MiB.
Phase 1 now reports each value's size, and beyond twelve slots the window ends at 8 MiB. The test is the script
`a_proxy_holds_only_some_of_the_large_values_that_it_recovers_on_slow_disks`, with the planted bug `recovery-ignores-sizes`.

**Cost.** One more field in that pong, and one in a vote's header, which an acceptor keeps in memory for each untrimmed slot. On slow disks, acceptors and proxy leaders hold up to 8 MiB of recovered values.
