# batches-go-to-a-cut-off-proxy

**How it showed.** The check of the promises made every acceptor's syncs take 700 ms, and cut one of two proxy leaders off from the replicas. Both were on one host. No read was answered
for as long as that lasted, and writes took 4 to 6 s where they had taken 1.4 s. It was so in three trials of three, after [the fix for ticks](ticks-go-to-a-cut-off-proxy.md). That breaks D5 and D23.
With a host for each proxy leader, reads were back after 5 s.

**Cause.** Both proxy leaders went on getting the same number of slots chosen, so the replicas had to fetch every other one, and stayed seconds behind. On one host the leader names no
active proxy leader, and batchers take turns among all that are within twice the best delay. One that reaches fewer replicas was charged a constant 50 ms, which vanished beside a vote of 700 ms.

**Fix.** The leader charges such a proxy four times the best delay, if that is more. Twice was tried first, and did not help: the charge replaces the proxy's delay and is not added to it, and a peer is fit within three times the best.

**Tests.** The script `on_slow_disks_a_proxy_that_is_cut_off_from_the_replicas_gets_no_batches`, and the case of this name. That showed the bug in 8 of 8 runs with the first try, and passed 10 of 10 with the fix.

**Cost.** On a slow log, the proxy leaders that reach the most replicas do all the work until they are four times as slow as the quickest.
