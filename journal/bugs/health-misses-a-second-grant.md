# health-misses-a-second-grant

**Found by** an independent test of the operator's tools.

**How it showed.** A second volume was taken from a client, and no node had the new `ca.pem`. The old key still wrote to that volume, and `health` said that all was well.

**Cause.** Nodes report a count and a hash of their lists, and `health` takes the greatest for the latest. A later grant to one name left the count as it was, so the hash decided. If the nodes' list won, nobody compared the caller's with it.

**Fix.** Every `granted:` line counts, so a later grant makes the list longer. `health` also reports a caller whose list is not empty and differs from the longest. That covers a second operator, whose shorter file has a line that the nodes lack.

**Test.** The case of this name, and `a_callers_shorter_list_may_have_a_line_that_the_nodes_lack`.

**Cost.** A caller whose list is merely out of date gets the warning too.
