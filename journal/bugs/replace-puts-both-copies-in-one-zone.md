# replace-puts-both-copies-in-one-zone

**Found by** two independent tests, of healing and of replicas.

**How it showed.** A shard had two replicas, and one was down. `member replace` added a third beside the other, and the log was trimmed on those two.
The shard was lost with their zone.

**Cause.** The fix for [successor-puts-both-copies-in-one-zone](successor-puts-both-copies-in-one-zone.md) knew only the healer's successors.

**Fix.** Trimming asks for a copy outside each of the [fault sets](../fault-sets.md), however the replica came to be there.

**Test.** `a_replica_and_its_replacement_in_one_of_two_zones_are_not_enough`.

**Cost.** Such a replacement cannot end until the replica in the other zone is back, or has been replaced too.
