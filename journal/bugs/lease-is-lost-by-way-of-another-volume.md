# lease-is-lost-by-way-of-another-volume

**Found by** an independent test of the clients.

**How it showed.** An administrator renamed a tenant's leased file into a volume of its own, and on into another of the tenant's. `stat` showed the live lease there, but a write with `id` and `token` gave `lease_lost`.

**Cause.** `find_lease` hides departures to volumes that the caller may not use, so the search ends at the first volume.

**Fix.** The home answers as it does for [a departure that it has forgotten](busy-volume-forgets-where-a-lease-went.md), so the client searches all the caller's volumes. That names no other volume.

**Test.** The fault case of this name.
