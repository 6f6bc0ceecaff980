# mkdir-parents-locks-the-volume

**Found by** an independent test of the namespace.

**How it showed.** A `mkdir` with `parents` or an `undelete` that waited for a frozen shard held up writes to every other path of its volume.

**Cause.** Locks follow from the command alone, which shows neither the missing directories nor the trash. So both locked the volume.

**Fix.** From format 5 the command may name a depth, and locks only the subtree there. An undelete also locks its entry in the trash. In a split volume a client first locks only its own path. If that is too
little, the answer is the redirect `needs_lock_at` with the depth that will do. The depth travels in a limit that format 4 ignores, since that format refuses new fields.

**What remains.** A client or gateway of 0.2.0 still locks the volume. So does an undelete of an entry that is not in the trash, for its second attempt.
The narrower lock brought in [undelete-races-with-a-twin](undelete-races-with-a-twin.md), which is fixed.

**Test.** The case of this name, `a_mkdir_with_parents_locks_only_what_it_makes` and `an_undelete_locks_only_its_target_and_its_entry_in_the_trash`.

**Cost.** In a split volume, a `mkdir` that makes several directories takes one more attempt.
