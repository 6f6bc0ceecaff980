# A piece passed between two partitions for ever

**How it showed.** An independent review ran more seeds of [the planner's test over random layouts](../a-planner-that-cannot-stick.md). In seed 1644, one of about 1,900, a volume at the cap on holders never came to rest.
One partition was too large, and its tail went to a second. That was then too large, and the same tail came back.

**Cause.** A piece may join only a part that has fewer entries than the piece leaves behind, which rules out the way back. But the rule took the pieces of a cut to be even, and this one was not.

**Fix.** The rule is applied again once the cut is known, to the entries that really stay.

**Test.** `an_uneven_piece_does_not_pass_between_two_partitions_for_ever` in `planner/tests/planner/at_rest.rs`.

**Cost.** At the cap, a few more partitions stay larger than the size at which they would be cut.
