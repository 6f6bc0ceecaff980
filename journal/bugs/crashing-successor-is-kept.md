# crashing-successor-is-kept

**Found by** an independent test of the fixes of healing.

**How it showed.** A successor's disk failed every large sync after 3 s. It died 13 times in 70 s, and a sound spare in its zone was never tried.

**Cause.** `Replica::is_stuck` goes by `copied_at`, which each start renews. The node also answers between its deaths, so it never counts as absent.

**Open.** The fault case of this name shows it.
