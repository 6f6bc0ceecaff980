# `health` said "Serving" while no batcher could serve a read

**How it showed.** An independent review cut the links between each pair of roles in an idle cluster, one way and both ways, and compared `gridlog health` with a write and a read.
In three of the 51 cuts, all between the batchers and the acceptors, every read failed and `health` exited 1. It exited 2 only once a client had tried to read.

**Cause.** A batcher calls itself cut off from the acceptors only while a read waits for them.

**Fix.** A batcher counts as at work only if its links to a read quorum are not cut. The nodes reported those links already.

**Test.** `batchers_that_reach_no_read_quorum_are_down_before_any_client_has_tried_them` in `client/tests/health.rs`, and on real processes
`batchers_that_are_cut_from_the_acceptors_of_an_idle_cluster_are_an_outage` in `cli/tests/faults/health.rs`. Both fail without the fix.

**Cost.** None.

Three other cuts gave exit status 2 although both requests succeeded. With nothing from the proxy leaders reaching the batchers that verdict is right: under load, `mkdir` then fails with `unavailable`.
The other two are [`idle-shard-looks-down`](idle-shard-looks-down.md).
