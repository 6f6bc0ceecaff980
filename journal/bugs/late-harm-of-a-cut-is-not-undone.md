# late-harm-of-a-cut-is-not-undone

**Mended.** [Judging cuts](../judging-cuts.md) says how. What follows was written while it was open. [Spread or whole](../spread-or-whole.md) has the measurements.

**Cause.** A cut's trial ends the first time that the volume carries about its former load.

The plain fix would undo the cut whenever the volume later carries less while its shards are overloaded. But the planner sees what a volume carries, and not what it is offered.
A volume whose demand has fallen beside a busy neighbour looks the same. It would be gathered on one thread during an overload, and then be kept from spreading at its next peak.
A safe fix needs a count of refusals for each volume. It has not been tried.

**Test.** `a_cut_is_undone_if_the_volume_falls_behind_at_half_its_load_after_the_trial` was expected to fail, and now passes.
