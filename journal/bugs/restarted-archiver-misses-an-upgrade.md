# restarted-archiver-misses-an-upgrade

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** An archiver that was stopped during `upgrade finish` took no base afterwards.

**Cause.** That of [restarted-archiver-keeps-a-diverged-base](restarted-archiver-keeps-a-diverged-base.md).

**Fix.** The same.

**Test.** The same.
