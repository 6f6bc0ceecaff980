# forget-opens-a-restores-gap

**Found by** a review of `stream forget`. Nobody has shown it on real processes.

**How it showed.** In a test of the state machine, a restored cluster forgot a deleted stream that ended at 3. An append to another name of that partition, which expected the end 3, then succeeded.
Only the old cluster could have given that name three records, so its writer never learned that they were lost. No position was given out twice.

**Cause.** `forget` makes the highest end of the deleted streams the end of every unused name. That could be in the gap that the restore had left.

**Fix.** That end is at least the first position of the cluster's generation, which the next record would get anyway.

**Test.** `forgetting_another_stream_does_not_open_a_position_in_the_gap`.

**Cost.** After a `forget` in a restored cluster, a reader at the old end of a forgotten stream gets an error even if that end was the highest.
A read in the gap gives `trimmed` or `not_found` and not `beyond_end`, since the stream's own end is forgotten.
