# leaders-hand-over-in-a-circle

**How it showed.** An independent review gave three leader nodes links to one, two and three proxy leaders, and put them 0, 8 and
20 ms from the acceptors. They held 107 elections in 10 s, and did not stop.

**Cause.** A node outdoes another if it reaches more and is not much slower, or if it is much quicker. Two nodes never outdo each
other, but three can: the second reached more than the first, the third more than the second, and the first was much quicker than the third.

**Fix.** Every such circle has a step down in reach. The leader does not take that step if a third node outdoes the standby, and does not
outdo the leader.

**Test.** The script `three_leaders_do_not_hand_over_in_a_circle`.

**Cost.** In such a circle the node that reaches most leads, though it is not the quickest.

**What is left.** A second review found two circles that this does not stop, so the bug stays open. Each has a script in `cut_links.rs` that is expected to fail.

- The leader also gives way to a standby that is *usually* quicker, and that rule does not look for a circle. If the slow nodes are far from the proxy leaders too, the same three hold 60 elections a minute.
- The rule looks only one step ahead. Four leader nodes at 0, 8, 20 and 45 ms held 142 elections in 10 s.
