# A new client often missed the seeds in its file

**How it showed.** Every first node of a cluster had been moved or replaced, and `seeds` listed present servers, as [the guide](../../docs/changing.md#replacing-a-machine) asks. `gridlog health` said that all was well, but new clients often got `unavailable`.
With 17 first nodes and one seed, `gridlog stat` failed after 10 s in 4 runs of 10, and in 2 of 10 at 6d81b22.

**Cause.** A session asks one address at a time for the membership, and backs off. It drew that address at random from the first membership and from all seeds, which include the first nodes again. So
the only useful one had a chance of 1 in 35 each time. Operators' commands ask all addresses at once, and never showed it.

**Fix.** The seeds that the file lists get every second request, each in its turn. The other requests are drawn as before.

**Test.** `a_cluster_that_has_left_all_its_first_addresses_is_soon_found_through_one_listed_seed` in `client/tests/session/clusters.rs`.

**Cost.** If all listed seeds are down, a client that has lost all its batchers takes about twice as many requests to find another server. A retired machine that is left in `seeds` is asked
more often than before. `health` reports that as `stray_seed`.
