# damaged-base-cannot-be-cleared

**Found by** an independent test of the archive.

**How it showed.** For a base that lacked a part, deleting the folder that `status` named did not end the complaint, and nor did `prune`.

**Cause.** The complaint named the part, and `prune` saw only sound manifests.

**Fix.** It names the base's manifest. `prune` deletes damaged bases and records that are older than all that it keeps.

**Test.** `a_base_that_lacks_a_part_is_named_and_is_pruned_in_its_turn`, in the backup crate.
