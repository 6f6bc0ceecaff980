# stale-spare-halves-the-memory-limit

**Found by** an independent test of healing.

**How it showed.** Two blank nodes on one host both became successors. The second had half of its shard's memory limit.

**Cause.** A node works out its share of the machine when it starts. A blank node went on reporting that after its host had gained a replica.

**Fix.** A blank node works it out again for each membership. The healer waits for a fresh answer from one that is beside a new successor.

**Test.** `a_blank_node_beside_a_new_successor_is_judged_by_the_memory_that_it_has_left`, and the fault case of this name.

**Cost.** None.
