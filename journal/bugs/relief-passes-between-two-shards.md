# A relief passed between two shards for ever

**How it showed.** In seed 24734 of [the planner's test over random layouts](../a-planner-that-cannot-stick.md), one piece went back and forth between two shards that were 72% and 82% full.
A third shard was at 113%, and its tenant got `no_space` for as long as that went on.

**Cause.** The planner guesses a piece's size from its entries. This piece had long names, and was over twice the guess, so each move turned the difference between the shards round.
It was also from the volume's largest part, which came first whatever its shard's need.

**Fix.** If a volume's last relief went the other way between the same two shards, the next piece is half that size, though no less than a quarter of what the shards call for. Shards that have stopped
volumes are relieved before those that have not.

**Test.** `a_relief_that_overshoots_does_not_pass_between_two_shards_for_ever` in `planner/tests/planner/at_rest.rs`.

**Cost.** A relief that rightly goes the other way may take one more step.
