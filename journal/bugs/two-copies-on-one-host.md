# two-copies-on-one-host

**Found by** a review of the other finds about zones.

**How it showed.** With four replicas on three hosts, the log was trimmed on the two copies of one host. The shard was lost with that host, though
`init` had said that any host may be lost.

**Cause.** Trimming compared the zones' labels, and never the hosts.

**Fix.** `CopyRule` asks for a copy outside each of the [fault sets](../fault-sets.md).

**Test.** `two_copies_on_one_host_are_not_enough`, and `no_layout_of_init_loses_data_with_one_host_or_zone_unless_it_says_so`.

**Cost.** On two hosts or in two zones, trimming stops without the lone replica, unless the other two are beside a write quorum. `init` now puts them
there, so the first host has two replicas of every shard.
