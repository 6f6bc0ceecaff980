# leaders-hand-over-in-a-circle

**How it showed.** An independent review gave three leader nodes links to one, two and three proxy leaders, and put them 0, 8 and
20 ms from the acceptors. They held 107 elections in 10 s, and did not stop.

**Cause.** A node outdoes another if it reaches more and is not much slower, or if it is much quicker. Two nodes never outdo each
other, but three can: the second reached more than the first, the third more than the second, and the first was much quicker than the third.

**Fix.** Every such circle has a step down in reach. The leader does not take that step if a third node outdoes the standby, and does not
outdo the leader.

**Test.** The script `three_leaders_do_not_hand_over_in_a_circle`.

**Cost.** In such a circle the node that reaches most leads, though it is not the quickest.
