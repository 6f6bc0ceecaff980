# silent-hosts-hide-every-alert

**Found by** an independent test of the system's assumptions.

**How it showed.** With 200 silent members, every read of `/cluster/metrics` gave 503, so no alert could name a dead shard.

**Cause.** A survey takes a second for each 64 silent nodes, and a caller waits 4 s. Prometheus does not retry, and the result had been dropped before its next read.

**Fix.** A read that cannot wait gets the last finished survey, for up to five minutes. Without a limit, a survey from days ago could say that all is well. The status page retries, and still gets only fresh surveys.

**Test.** The fault case of this name. Four scrapes of five now show `shard_down`, and none did before.

**Cost.** In such an outage the alerts are one scrape late. The first read after five minutes without any still gives 503.
