# lost-segment-shortens-latest

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** A copy of an archive lacked one segment. `status` exited with 0, and `--at latest` restored 3 files of 10.

**Cause.** The newest slot was the end of the last window, and nothing looked beyond it.

**Fix.** When [the judge](../one-judge-of-an-archive.md) finds slots beyond that end, it reports a shortfall. `status` then exits with 1, the metric of damage counts it, and `latest` is refused with the `slot:N` that works.

**Test.** `latest_is_refused_at_a_hole_and_the_slot_before_it_is_named` and `a_shard_whose_journal_ends_long_before_anothers_is_a_hole`, in the backup crate.

**Cost.** `status` also exits with 1 during any gap, until the next base.
