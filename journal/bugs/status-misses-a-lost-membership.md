# status-misses-a-lost-membership

**Found by** an independent test of the archive.

**How it showed.** With the record of the last change of membership lost, `status` showed a window up to the present, and every restore after that change failed.

**Cause.** A missing epoch was noticed only if a later one had a record. Even then, the window ran on to the later one's start.

**Fix.** Each slot's ballot has its epoch. So [the judge](../one-judge-of-an-archive.md) reads the last segment, finds the change by a binary search, and takes the membership from that slot. Those moments can then be restored, and `status` exits with 1 until the newest epoch has a record again. The epoch was not put in the names of segments, since release 0.4.0 would silently skip them.

**Test.** `a_membership_whose_record_is_lost_is_taken_from_the_journal`, in the backup crate.

**Cost.** `status` reads one segment.
