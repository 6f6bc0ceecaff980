# Go and Python clients changed clusters

**How it showed.** A client knew two gateways. A gateway of a rehearsed restore took the address of one, and the other was
restarted. The client moved to the stranger, where its writes were acknowledged and its own files were not found.

**Cause.** Nothing in a call or its response named the cluster.

**Fix.** A gateway names its cluster in the header `gridlog-cluster` of every response. It refuses a call that names another
as `other_cluster`, before it does anything. Both clients check a gateway's health before its first call, keep the ID of
the first that serves in one atomic step, and send it with every call and stream. The gateway must make the check, because
gRPC dials again unnoticed. A client can also be given the ID. It reports `other_cluster` only if no gateway of its own
cluster has spoken during the call, and an earlier attempt in doubt still makes a write `unknown`. A gateway that is too
old to give an ID counts as a cluster of its own.

**Tests.** `clients/python/tests/test_clusters.py`, `TestAnotherClustersGatewayAtTheSameAddressIsSentNothing` and
`TestAClientPassesOverAnotherClustersGatewayEvenIfThatAnswersFirst`.

**Cost.** A header in each direction, and a new error name. After a restore, a program needs a new client. A proxy in front
of a gateway must pass the header both ways. A caller that sends no header is served as before, and is not protected.
