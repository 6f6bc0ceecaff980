# drain-fills-a-shard

**Found by** an independent test of the operator's tools.

**How it showed.** A drain left its destination at 31.2 of 32 MiB. The largest volume there then took no new file, and the drained shard was gone.

**Cause.** A plan was refused only at the limit, but a volume is stopped once it is 16 times as large as the free memory.

**Fix.** A plan asks the rule that stops volumes. A rebalance leaves out a move that the rule would refuse.

**Test.** `a_plan_is_refused_from_the_size_at_which_a_volume_would_be_stopped`, and the fault case of this name.

**Cost.** A plan does not know which partitions form a volume. So it is refused from 94% of the limit, even if the volumes are so small that none would be stopped yet.
