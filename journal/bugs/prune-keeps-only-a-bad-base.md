# prune-keeps-only-a-bad-base

**Found by** an independent test of the archive's fixes, before any release had the bug.

**How it showed.** The second of two replicas had a wrong command in its journal. The archiver took a base from each, and `prune` deleted the earlier, which was the right one.

**Cause.** Only a replay can tell which is right, and a pruner keeps the newest.

**Fix.** The base that follows a disputed one is of the same slot, so a pruner keeps both or neither. It is later only if its replica's checkpoint or the membership has passed that slot.

**Test.** `a_base_whose_journal_no_other_replica_confirms_is_followed_by_another`.
