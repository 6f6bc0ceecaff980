# last-replacement-names-the-wrong-hosts

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace --host` of the last machine in `cluster.toml` exited 0, and no new client found the cluster. As the hosts that lacked the revocation it named the three retired ones.

**Cause.** `hosts_with_other_lists` makes a new `Cluster` from the file, finds nobody, and reports on the first membership. No guard of `member` asks whether the file keeps an address.

**Open.** No fix has been tried. The next step is to seed that `Cluster` with the present servers, and refuse a removal that leaves the caller's file no address.

**Test.** The fault case of this name is expected to fail.
