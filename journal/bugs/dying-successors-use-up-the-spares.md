# dying-successors-use-up-the-spares

**Found by** a review of the tests that had been changed.

**How it showed.** By reading: if something in a shard ended every node that copied it, the healer used up one spare every five minutes, until none was left for other shards.

**Cause.** The fix of [dead-successor-blocks-healing](dead-successor-blocks-healing.md) set no bound on the attempts.

**Fix.** The third successor that fails is left in place, and `health` says so. Removing it lets the healer try one more.
Every leader node keeps the count in memory, so restarting them all allows three more.

**Test.** `a_shard_that_ends_every_successor_does_not_use_up_every_spare`.

**Cost.** A replica whose successors fail three times for unrelated reasons needs an operator.
