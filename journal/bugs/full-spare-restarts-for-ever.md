# full-spare-restarts-for-ever

**Found by** an independent test of healing.

**How it showed.** A blank node with a full disk was made a successor, and restarted about 40 times a second. The shard got no other.

**Cause.** It restarts to take up its shard, but could not cache the new membership, so it came back blank.

**Fix.** A node that starts blank asks its peers whether it has been given a shard. Making the write of the cache fail instead would end every
acceptor on a full disk at each change. The healer then replaces the successor that cannot save.

**Test.** `a_successor_that_dies_or_cannot_save_makes_way_for_the_next_spare`, and the fault case of this name.
