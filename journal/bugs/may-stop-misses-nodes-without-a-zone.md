# may-stop-misses-nodes-without-a-zone

**Found by** an independent test that began from reading the code.

**How it showed.** `health --may-stop z1` said yes, and stopping that zone's hosts stopped the cluster. One of them had an acceptor without a label.

**Cause.** The command went by each node's own label.

**Fix.** A name stands for one of the [fault sets](../fault-sets.md).

**Test.** `a_new_node_takes_the_zone_of_its_host`, which also asks about a node whose label has been taken away.
