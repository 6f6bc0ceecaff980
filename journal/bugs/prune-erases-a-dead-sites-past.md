# prune-erases-a-dead-sites-past

**Found by** an independent test of the archive.

**How it showed.** The site died while the store was down, and the archiver stored its last segment 35 s later. `prune --keep 30s` deleted a moment 7 s before the newest.

**Cause.** `prune` counted back from when the newest segment was stored, and cut after the last segment that looked old. So one object with a wrong time could also erase all before it.

**Fix.** A segment is young if it is within `--keep` of the newest by the leaders' clocks or by the store's. The cut is before the first young one. A time later than the newest segment's does not count, or one wrong clock would stop pruning for good.

**Test.** `pruning_counts_back_from_the_newest_slot_and_no_wrong_time_makes_it_erase_more`, in the backup crate.
