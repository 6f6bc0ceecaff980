# A listing of dead files never ended

**What happened.** A page's receipt pointed just past its last row, and a listing went on to the next partition only after an empty page.
While files kept dying in one partition, no page was empty. So the collector stayed there, and the other partitions' queues grew. The `store` workload showed it, in a split volume.

**The fix.** A receipt says whether its page took all that was due. If so, the listing goes on to the next partition.

**Test.** `a_listing_gets_past_a_partition_whose_files_keep_dying`.
