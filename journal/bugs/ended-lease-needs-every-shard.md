# ended-lease-needs-every-shard

**Found by** an independent test of the fix of [busy-volume-forgets-where-a-lease-went](busy-volume-forgets-where-a-lease-went.md), which caused it.

**How it shows.** Leases have left a volume for 256 others since a token was given, and that lease has ended. Its holder gets `unavailable` in place of `lease_lost` while any of its volumes is down.
So it does with more volumes than its timeout can search, at about 1 ms each. That was also called `search-of-all-volumes-never-ends`.

**Cause.** Only a search of all the caller's volumes can then show that the lease is lost.

**What was done.** The hint keeps the search's place in the list of volumes, so attempts add up, and a live lease is found in the end. A search that has been resumed cannot prove a loss: the file may have moved
behind it meanwhile, by a departure that has been forgotten too.

**Open.** Undoing the fix would bring back a false `lease_lost`, which is worse. A true fix needs a note for each lease that leaves, which its new home removes when the lease ends.

**Test.** The fault case of this name is expected to fail.
