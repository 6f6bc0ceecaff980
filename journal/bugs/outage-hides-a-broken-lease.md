# outage-hides-a-broken-lease

**Who found it.** An independent test of the fixes.

**How it showed.** A lease that another client had broken passed for ended by its holder's delete, if its shard was down during that delete.

**Cause.** [A lease that could not be renewed beforehand](own-delete-hides-a-broken-lease.md) counted as below the delete, like one that had been seen alive.

**Fix.** Until a renewal succeeds, its end is reported as a loss.

**Test.** The case of this name.
