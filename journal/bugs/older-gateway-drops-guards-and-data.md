# An older gateway dropped guards and data

**How it showed.** An independent test of the Go and Python clients wrote through a gateway of `766c1b1c`. A delete with another file's `if_id` ran,
and a create was acknowledged without its data.

**Cause.** Protobuf skips fields that it does not know, and the clients accepted any gateway.

**Fix.** The health check that comes before a gateway's first call, and after each failure, asks for the service `gridlog.v1.Streams`. A gateway of
0.2.0 reports it whatever its cluster runs, and one of an earlier release does not know it. The client passes over such a gateway as it does another
cluster's, with a message that says why. A response that names no cluster is never accepted.

A load balancer that mixes both releases behind one address can still pass a call to an old gateway after a new one has answered the check.

**Test.** "a gateway from before 0.2.0 is passed over" in `clients/cases/calls.json`.

**Cost.** None: the check was already made.
