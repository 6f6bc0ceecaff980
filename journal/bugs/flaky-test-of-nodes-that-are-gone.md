# A test waited for nodes that were gone

**How it showed.** `every_node_can_be_replaced_and_the_cluster_still_resumes` once waited in vain until the first nodes were gone, on a busy machine.

**Cause.** The test was wrong. It took a node to be running while `/proc` had its ID, but Linux gives a free ID to any new process or thread.
The machine had 32,768 IDs, and these tests alone took 18,000 in 20 s. The IDs of the failed run were not kept, so the cause was shown by making an ID come round again: the old test then fails in the same way, and the new one passes.

**Fix and test.** The tests note when each process began, and an ID that has another start time is not that process. Their waits and assertions are the same.

**Cost.** None.
