# successor-halves-the-memory-limit

**Found by** an independent test of healing.

**How it showed.** A spare was added on a host that had a replica, with no `memory_limit_mib`. Once it had become a successor it had half the memory
of the replica that it replaced, and so had its shard.

**Cause.** A blank node reported the limit that the host's replicas had without it.

**Fix.** It counts itself among them, so the healer passes it over. A cluster on loopback is left as it was, since it could otherwise never heal. Of
two blank nodes on one host, the second still reports its old limit after the first has been used, until it restarts.

**Test.** `a_blank_node_beside_a_replica_has_the_limit_that_it_would_have_as_one`.
