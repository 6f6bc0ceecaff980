# batchers-never-find-the-good-proxy

**How it showed.** Three of four proxy leaders lost their links to the leaders. The fourth was fully connected, yet no write succeeded.

**Cause.** A batcher deals with three proxies, and took the next three only if all were down. One that answers pings but has no leader counted as up, and
could not pass on the leader's choice of proxies.

**Fix.** A batcher also moves on if all three report a cut or lagging link, or if no batch has been logged for a second, whatever they report. During a
failover the others are no better, so it waits longer with each lap of all the proxies. Batches keep their IDs, so a proxy still tells a repeat.

**Test.** The script `batchers_find_the_only_proxy_that_works`, with three faults and seven proxies, and the fault suite's case.

**Cost.** With more than three proxy leaders, a failover that takes over 100 ms may make batchers move, and log their waiting batches twice. They run once.
