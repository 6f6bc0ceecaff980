# host-without-a-zone-is-a-zone

**Found by** an independent test of typed files.

**How it showed.** One line of a hosts file lacked its zone. `init` promised to survive any zone, and put two of three replicas in one.

**Cause.** The missing zone counted as one more zone.

**Fix.** The file is refused by that line. A host that has only a sidecar may still lack its zone. In an existing cluster the host counts in every
zone, and `health` shows `zone_unclear` if it holds data.

**Test.** `a_hosts_file_in_which_a_server_lacks_its_zone_is_refused_by_its_line`.
