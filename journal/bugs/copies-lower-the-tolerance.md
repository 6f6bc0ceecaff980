# copies-lower-the-tolerance

**Found by** an independent test that began from reading the code.

**How it showed.** `init --grid 5x1` in three zones made a cluster that lost data to two bad disks, though five rows are documented to tolerate two.

**Cause.** `init` gave each shard four replicas. Only two of those outlast the zone that has two, so it lowered `copies` to 2, and did not say so.

**Fix.** `init` adds replicas until a write quorum of them outlasts a zone. It lowers `copies` only if the user has asked for fewer replicas, and says
how many bad disks are tolerated. An existing cluster keeps its number, which `status` shows.

**Test.** `a_layout_in_zones_tolerates_as_many_bad_replicas_as_bad_acceptors`.

**Cost.** In three zones a shard has five replicas in place of four for a write quorum of 3, and six in place of five for 4.
