# lease-is-lost-by-way-of-another-volume

**Found by** an independent test of the clients.

**How it showed.** An administrator renamed a tenant's leased file into a volume of its own, and on into another of the tenant's. `stat` showed the live lease there, but a write with `id` and `token` gave `lease_lost`.

**Cause.** `find_lease` hides departures to volumes that the caller may not use, so the search ends at the first volume.

**Open.** No fix has been tried. The next step is to search the caller's other volumes when a departure was hidden.

**Test.** The fault case of this name is expected to fail.
