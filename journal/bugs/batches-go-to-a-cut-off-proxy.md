# batches-go-to-a-cut-off-proxy (open)

**How it showed.** The check of the promises made every acceptor's syncs take 700 ms, and cut one of two proxy leaders off from the replicas. Both were on one host. No read was answered
for as long as that lasted, and writes took 4 to 6 s where they had taken 1.4 s. It was so in three trials of three, after [the fix for ticks](ticks-go-to-a-cut-off-proxy.md). That breaks D5 and D23.
With a host for each proxy leader, reads were back after 5 s.

**Cause.** Both proxy leaders went on getting the same number of slots chosen, so the replicas had to fetch every other one, and stayed seconds behind. The rest was found by reading. On one host the leader names no
active proxy leader, and batchers take turns among all that are within twice the best delay. One that reaches fewer replicas is charged a constant 50 ms, which vanishes beside a vote of 700 ms.

**What could be.** `Reaches::distances` could charge it in proportion to the best delay. That has not been tried.

**Test.** The case of this name in the fault suite, which is expected to fail.
