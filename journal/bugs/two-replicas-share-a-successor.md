# two-replicas-share-a-successor

**Found by** an independent test that began from reading the code.

**How it showed.** `member drain` recorded as its successor a spare that the healer had meanwhile given to another replica. Both old replicas were
removed.

**Cause.** The command accepted any spare that had become a replica of the same shard.

**Fix.** It accepts a used spare only if that is already the successor of its own replica.

**Test.** The fault case of this name.
