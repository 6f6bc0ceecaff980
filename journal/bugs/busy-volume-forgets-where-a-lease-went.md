# busy-volume-forgets-where-a-lease-went

**Found by** an independent test of the clients.

**How it showed.** A holder that followed its file into another volume was told `lease_lost` while the lease lived, once leases had left the same volume for 256 others.

**Cause.** A home partition remembers 256 departures, and dropped the oldest without a trace.

| Option | |
| --- | --- |
| Keep each until its lease must have ended | The lease is renewed in its new volume, so the old home never knows when that is |
| Keep them all | Nothing would bound them |
| Say that some are forgotten, and search every volume (chosen) | It needs no new state or format |

**Fix.** A home whose 256 departures are all later than the token adds `Departure::forgotten` to its answer. The client then searches the caller's other volumes, before it says `lease_lost`.

**Test.** The fault case of this name.

**Cost.** In that state, a lease that is really lost takes one logged read for each of the caller's volumes, where it took up to 256. With many thousands, its holder may get `unavailable` in place of `lease_lost`.
Gateways and Rust programs of 0.4.0 keep the bug.
