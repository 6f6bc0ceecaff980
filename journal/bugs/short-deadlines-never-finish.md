# short-deadlines-never-finish

**Found by** the outside check of 0.4.0.

**How it showed.** With plain writes of 0.1 s and a deadline of 0.3 s, none of 30 renewals reached a leased file that had moved to another volume.

**Cause.** Following a lease takes a trip for each volume, and each attempt began again.

**Fix.** The cache of routes keeps the volumes that a search had left, and then the path that it found, until a write there has an answer. The next write goes on from there. A hint decides no answer, and one outside the caller's volumes is ignored.

The check also saw a slow rename between volumes. Its splits outlast an attempt, and there only the planner's stress setting merged them again. That is unchanged.

**Test.** The fault case of this name.

**Cost.** Up to 4 MiB in a client that follows leases.
