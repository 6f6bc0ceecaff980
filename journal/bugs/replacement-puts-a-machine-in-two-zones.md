# replacement-puts-a-machine-in-two-zones

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace --host OLD --with NEW` gave the twins the zone of OLD, though NEW was a member in another zone. `health --may-stop`
called that zone safe to stop, and stopping it left no quorum.

**Cause.** Each node had a label of its own, and nothing tied it to its host.

**Fix.** The twins take the zone of their host, and the guard judges the outcome before any is added. A host that already has two labels is in both
[fault sets](../fault-sets.md), and `health` shows `zone_unclear`.

**Test.** `a_node_is_in_the_zone_of_its_host_whatever_its_label` and `a_new_node_takes_the_zone_of_its_host`.
