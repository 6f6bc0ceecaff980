# votes-behind-a-bad-host

**How it showed.** An independent review repeated [lone-vote-behind-a-bad-link](lone-vote-behind-a-bad-link.md) after its fix, with a grid of 3 × 2 on three hosts. In two faults of three, no read or
write was answered until the link was mended. Nothing was lost. Grids of 3 × 1 and 5 × 1, and 2 × 2 on four hosts, kept serving.

**Cause.** The host has an acceptor of each column. Its proxy leader tries a late value in the other column too, so both vote for it. The next leader passed over an acceptor only if it alone had shown
a vote, and only once. It therefore waited for a value that neither could send.

**Fix.** A leader notes all the acceptors that have shown each vote. If the log waits for one, and the others make a quorum, its next campaign drops the listings of all those holders.

An election ends at its first quorum, so it may not see every holder. The next term may then wait for the same vote at another one. So each such campaign also passes over all that the last one did,
and over the other acceptors on the holders' hosts if a quorum is left. The set must grow with each ballot. Once it cannot, the term waits for the value, so this does not go round in circles.
A leader that has had several fruitless ballots puts off its standby's turn until then, since the standby would have to begin again.

**Why it is safe.** As before, the election needs the complete listings of a quorum, and to drop a listing is what the network may do at any time.

**Test.** In `crates/log/protocol/tests/scripts/bad_links.rs`, these fail without the fix:

- `votes_of_two_columns_behind_one_bad_link_do_not_stop_the_log`
- `holders_that_elections_find_one_by_one_are_passed_over_together`
- `holders_on_one_host_cost_only_one_more_ballot`

`a_chosen_value_is_recovered_though_several_of_its_holders_are_passed_over` shows that the passing over ends, and that a chosen value survives it.

The rerun on real processes found [one more cause](broken-link-is-waited-for.md), where such faults follow each other.

**Cost.** A large value that is slow to fetch from every holder may cost one more election for each acceptor that the grid can do without, where it cost one in all.
