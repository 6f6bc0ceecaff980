# healer-removes-other-roles

**Found by** an independent test of healing.

**How it showed.** The healer rebuilt the replica of a node that was also a leader, and removed the node. One leader was left.

**Cause.** A successor takes over only the replica.

**Fix.** Such a node is not removed, and `health` shows `healing_blocked`.

**Test.** `a_replaced_replica_that_has_another_role_is_not_removed`.
