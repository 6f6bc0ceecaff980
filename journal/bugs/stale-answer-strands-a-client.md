# After a revocation, a node that was far behind could strand a client

**How it showed.** An independent review of [forged-membership-outlives-its-key](forged-membership-outlives-its-key.md) gave a client an old membership as its first after a revocation.
All of that membership's servers, and the client's seeds, had since been replaced. The client never reached the cluster again.

**Cause.** The client took that membership whatever its epoch, and forgot the true one.

**Fix.** It keeps the membership that it has given up, until it learns one that is as late. A quarter of its questions for the membership go to that one's servers and the seeds.

**Test.** `a_node_that_is_far_behind_cannot_strand_a_client_after_a_revocation`.

**Cost.** If the membership was indeed forged, up to a quarter of those questions are wasted. A revoked key cannot answer them.
