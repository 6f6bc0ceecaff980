# crashing-successor-is-kept

**Found by** an independent test of the fixes of healing.

**How it showed.** A successor's disk failed every large sync after 3 s. It died 13 times in 70 s, and a sound spare in its zone was never tried.

**Cause.** `Replica::is_stuck` goes by `copied_at`, which each start renews. The node also answers between its deaths, so it never counts as absent.

**Fix.** From format 5, a replica answers a roll call with its incarnation too. A successor has failed once it has restarted three times or more without saving, and the first and the last of
those restarts are `--rebuild-after` apart. From the third restart, `health` says that it keeps restarting.

No existing limit could serve. The replica's own clock ends with its process, and a plain limit on the copy would end a large shard's. Counting missed calls would miss a restart between two calls,
and counting broken links would blame a copy that was getting on.

**Tests.** `a_successor_that_keeps_crashing_makes_way_for_the_next_spare`, the test after it, the fault case of this name, and [the simulator](../checking-health-and-spares.md).

**Cost.** One more small message from each replica to each leader node, in each roll call.
