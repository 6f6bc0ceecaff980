# ticks-go-to-a-cut-off-proxy

**How it showed.** Every acceptor's syncs took 400 ms, and one proxy leader lost its links to the replicas. The other was well, and the batchers turned to it. Yet the replicas
stayed 1.5 s behind and 57% of the requests were refused. With syncs of 1 s no read was answered.

**Cause.** While the log waits for one proxy leader, the leader gives its ticks to a spare, to learn whether the first is at fault. On quick disks that is rare, but on slow ones the log
always waits. So the spare that was cut off got every tick, and the replicas had to fetch each from a slow disk.

**Fix.** A spare that reaches fewer replicas than another proxy leader gets no such ticks. The leader's other slots already avoided it. No rule of voting or of elections has changed.

**Test.** The script `on_slow_disks_a_proxy_that_is_cut_off_from_the_replicas_gets_no_ticks_either`, with the planted bug `ticks-ignore-reach`. With real processes and syncs of
400 ms, 1 s and 2.5 s, writes then took two syncs and reads at most one, in two cuts each.

**Cost.** Beside such a spare, a slot that the active proxy leader has in hand but cannot get chosen is given up after 2 s and not 400 ms, as where there is no spare.
