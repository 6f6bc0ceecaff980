# conflict-empties-a-backup

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** The store answered 409 to a manifest while an earlier attempt was on its way. `backup` deleted all its parts, and the manifest then landed.

**Cause.** `Place::create` took "exists, but is not there" for the object of another backup.

**Fix.** That is now a failure of the store, which deletes nothing and which an archiver retries.

**Test.** `a_conflict_with_an_object_that_is_not_there_is_a_failure_of_the_store`, in the backup crate.
