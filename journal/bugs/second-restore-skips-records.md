# second-restore-skips-records

**Found by** an independent test of the operator's tools.

**How it showed.** A follower crossed the gap of a restore of Sunday's backup. Then Monday's was restored. The follower resumed from the position in `beyond_end`, as the manual said, and never read Monday's records.

**Cause.** The advice was wrong for that case. The second cluster cannot know where the first one's gap began, but the follower does.

**Fix.** docs/streams.md says to resume from the lower of the two positions.

**Test.** The case of this name follows the new advice.
