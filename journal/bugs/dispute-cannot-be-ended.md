# dispute-cannot-be-ended

**How it showed.** The two replicas of a shard differed, so both stopped, and their status said to remove the wrong one. `gridlog member remove` was refused:
"shard 0 would have 0 caught-up replicas and needs 1".

**Cause.** A disputed replica reports no slot as durable, so that the log is not trimmed on its strength. The leader used the same figure to decide whether the shard
could spare the other replica.

**Fix.** A disputed replica also reports its opponent and its true durable slot. The leader counts that slot only for a change that removes this opponent. Trimming still
counts it as nothing, and so does every other change.

Such a removal needs only the one replica, even if the shard has a third. The third may be down for good, or too far behind to catch up while neither party may
act as a source. The removal gives up no copy, since the opponent's disk already counts as none.

**Test.** The script `a_disputed_replica_counts_as_a_copy_only_for_a_change_that_removes_its_opponent`, and the planted bug `dispute-never-won`.

**Cost.** One more field in the message `Checkpointed`.
