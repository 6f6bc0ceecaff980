# restore-takes-an-archives-end-for-the-collectors

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** The archiver died, and the cluster and its collector went on for longer than the floor. A restore of an earlier moment gave an erased file, with no warning. Release 0.4.0 had warned.

**Cause.** The first fix counted a moment's age only to the end of the archive, in the belief that the collectors had ended with it.

**Fix.** The age counts to now, as a plain backup's does. The newest moment of a timeline gets the warning and is not refused, since there is no later one to choose.

**Test.** `a_moment_grows_older_after_its_archive_has_ended` in `crates/cli/tests/data/floors.rs`.
