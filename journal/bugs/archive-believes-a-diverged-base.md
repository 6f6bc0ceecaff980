# archive-believes-a-diverged-base

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** A base was copied from a replica that had diverged while its peer was down. Each moment of the next 16 s restored with the status 0, to a state that the cluster never had.

**Cause.** A restore compared only a hash from before its slot, and took a missing hash for a match.

**Fix.** See [the judge](../one-judge-of-an-archive.md). A base counts only once an agreed hash follows it, and the replay goes on beyond the slot to such a hash. If it differs, the restore tries the base before, and otherwise fails.

**Test.** The case of this name, `a_base_is_offered_only_once_two_replicas_have_agreed_on_a_later_hash`, and `a_damaged_base_is_passed_over_for_the_one_before`.

**Cost.** A base that was taken while all its replica's peers were down needs `--unproven` until one returns. A restore replays a little more.
