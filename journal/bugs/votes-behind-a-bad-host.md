# votes-behind-a-bad-host

This bug is open.

**How it showed.** An independent review repeated [lone-vote-behind-a-bad-link](lone-vote-behind-a-bad-link.md) after its fix, with a grid of 3 × 2 on three hosts. In two faults of three, no read or
write was answered until the link was mended. Nothing was lost. Grids of 3 × 1 and 5 × 1, and 2 × 2 on four hosts, kept serving.

**Cause.** The host has an acceptor of each column. Its proxy leader tries a late value in the other column too, so both vote for it. The next leader passes over an acceptor only if it alone has shown
a vote. It therefore waits for a value that neither can send.

**A likely fix,** which has not been tried, is to treat all the acceptors of a holder's host as one, both in deciding that a vote is lone and in dropping listings.

**Test.** The script `votes_of_two_columns_behind_one_bad_link_do_not_stop_the_log`, which is expected to fail.
