# A Go or Python watch took changes from another cluster's gateway

**How it showed.** An independent review of [gateway-client-changes-clusters](gateway-client-changes-clusters.md) found it by reading. A watch makes two calls, one to find a gateway that works
and one for the stream. If the second reached a gateway of another cluster that was too old to refuse it, the watch gave that cluster's changes and moved to its position.
Go also believed its `trimmed`. That takes an address that changes hands between the two calls, or in Go another call that moves the client to the next gateway meanwhile.

**Cause.** Only the first call's answer was compared with the client's cluster.

**Fix.** The stream is checked in the same way, before anything is taken from it.

**Tests.** `TestAWatchTakesNothingFromAStreamThatNamesNoCluster` and `test_a_watch_takes_nothing_from_a_stream_that_names_no_cluster`.

**Cost.** None.
