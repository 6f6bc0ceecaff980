# dead-shard-stalls-recursive-deletes

**Found by** an independent test of the clients. [An earlier fix](own-delete-hides-a-broken-lease.md) caused it.

**How it showed.** A Python client with a timeout of 2 s had leases in three volumes of a dead shard. A recursive delete on the live shard met another's lease, and took 6 s to say so. The next one took 6 s too.

**Cause.** The client renews its leases in turn to find out where they are, and waits a whole timeout for each volume that is down. A lease that got no answer may be anywhere, so each later delete asks again.

**Options.** One deadline for all the renewals would let a dead volume use it up, and [leave live leases unheld](dead-shard-leaves-live-leases-unheld.md).
Go renews them all at once, within half of its deadline. Python would need threads for that in its blocking client, and tasks in the others. That has not been tried.

**Open.** The fault case of this name shows it.
