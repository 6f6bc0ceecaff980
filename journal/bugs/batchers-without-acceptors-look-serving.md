# `health` said "Serving" while no batcher could serve a read

**How it showed.** An independent review cut the links between each pair of roles in an idle cluster, one way and both ways, and compared `gridlog health` with a write and a read.
In three of the 51 cuts, all between the batchers and the acceptors, every read failed and `health` exited 1. It exited 2 only once a client had tried to read.

**Cause.** A batcher calls itself cut off from the acceptors only while a read waits for them.

**Fix.** A batcher counts as at work only if its links to a read quorum are not cut. The nodes reported those links already.

**Test.** `batchers_that_reach_no_read_quorum_are_down_before_any_client_has_tried_them` in `client/tests/health.rs`.

**Cost.** None.

Three other cuts gave exit status 2 although both requests succeeded, and those verdicts were kept. With nothing from the proxy leaders reaching the batchers, the batchers send their clients away.
With nothing from them reaching the replicas, an idle shard gets no slots.
