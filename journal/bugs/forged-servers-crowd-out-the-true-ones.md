# A revoked thief's servers crowded out the true ones

**How it showed.** An independent review of [second-revocation-strands-a-client](second-revocation-strands-a-client.md) found it by reading. A stolen node key gives a gateway a forged membership, with the highest epoch
and thousands of servers that never answer. After the key was revoked, `admin::membership` still asked those, 64 at a time for a second each, before it happened on a true one. A gateway's health rests on that question, so
each report could come late by many seconds, and a gateway that was unhealthy stayed so for that long.

**Cause.** The seeds and the servers of all memberships, believed or not, were shuffled into one list. A disbelieved membership with the highest epoch is never dropped.

**Fix.** The believed servers, the seeds and each disbelieved membership take turns. Of a disbelieved one, at most 64 servers are asked each time.

**Test.** `a_forged_membership_of_many_servers_does_not_crowd_out_the_true_ones`.

**Cost.** None.
