# prune-needs-bulk-deletes

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** `prune` always failed on a store without DeleteObjects.

**Cause.** The S3 library sends even one delete as that request.

**Fix.** It is told to send a plain DELETE. Each request had one object already.

**Test.** `a_delete_does_not_use_the_request_for_several_objects`, in the backup crate.
