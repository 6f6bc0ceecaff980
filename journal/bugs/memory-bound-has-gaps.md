# memory-bound-has-gaps

This bug is narrowed, and stays open.

**Found by** a review of the documents' limits. A later review found the part about plans.

**Cause.** A plan of moves judged a shard by the contents of its partitions. The count that stops volumes also has each partition's overhead, the reservations for dead files and the dormant partitions.
So a drain of many small volumes, or of one that collects, could be accepted and then stop its destination.

**Fix, in part.** A weighing adds those to `Weights::rest`, so a shard's total is right. The sizes of single partitions are unchanged, since the planner splits volumes by them.

**What remains.** A plan that moves only some partitions spreads a reservation evenly over the shard. A snapshot in transit is beside the bound: a plan is refused unless
both ends have room for it, but overwrites can add copies while it is encoded. A gateway's buffers for HTTP/2 and TLS are bounded only by its number of connections.

**Test.** `a_weighing_leaves_out_only_the_sessions`. The fault case of this name is expected to fail. It moves a volume of about 170 MiB under a limit of 300, while one of its two replicas is down.
The other took 494 to 499 MiB in 20 runs, against a bound of 428, and 220 without the move. The likely cause is that it holds a snapshot for each of two receivers, where the plan counts one.
With one replica at each end, and overwrites, the bound was passed in one run of three. The gateway's buffers have no test.

**Cost.** One more pass over the partitions at each weighing.
