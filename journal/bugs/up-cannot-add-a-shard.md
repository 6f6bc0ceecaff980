# up-cannot-add-a-shard

**Found by** an independent test that began from reading the code.

**How it showed.** `gridlog shard add` was refused under `gridlog up --zones 3`.

**Cause.** A new local node was always put on 127.0.0.1, without a zone.

**Fix.** It goes to the loopback host and zone that have the fewest nodes with its job.

**Test.** `a_new_node_takes_the_zone_of_its_host`.
