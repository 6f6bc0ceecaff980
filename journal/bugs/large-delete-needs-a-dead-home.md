# large-delete-needs-a-dead-home

**Found by** an independent test of the namespace's fixes.

**How it showed.** With the home's shard down, a recursive delete of 300 files on a live shard failed. The manual's table named only the owner.

**Cause.** Such a delete is a transaction, and the redirect that asks for one adds the home. The table was wrong.

**Fix.** The table names the home. There is no test, since only the manual changed.
