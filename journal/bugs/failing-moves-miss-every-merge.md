# Moves that kept failing made a volume miss every turn to merge

**How it showed.** In seed 22945 of [the planner's test over random layouts](../a-planner-that-cannot-stick.md), a small directory that a rename had split was still split after seven minutes.

**Cause.** Three kinds of move always failed for its volume, so the volume was free only in every second round. In just those rounds, twenty other volumes held all 16 places for merges.
The volume then began another move, and was busy when the places came free.

**Fix.** A volume that is refused a job for lack of a place repeats no failed move in that round. So it is free when a place is, and gets it for having waited longest.

**Test.** `moves_that_always_fail_do_not_make_a_volume_miss_every_turn_to_merge` in `planner/tests/planner/at_rest.rs`.

**Cost.** While all places are taken, the planner works out one job for each waiting volume that it does not start.
