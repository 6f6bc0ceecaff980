# slow-relay-is-kept

**Found by** an independent test of the write and read paths.

**How it showed.** With three groups, a delay of 250 ms to one relay slowed renames from 6 ms to 220 for as long as it lasted.

**Cause.** The relay's own receipts raised the timeout that all relays share, until it was on time. Each receipt also cleared its failure, however late it was.

**Fix.** A relay is slow if its last two marks took longer than the least timeout, and four times as long as those of most other peers in use. It is then passed over, and its receipts do not raise the timeout.
Ignoring every late receipt would keep the timeout from growing in a cluster that is slow all over.

**Test.** `a_relay_behind_a_slow_link_is_passed_over_for_as_long_as_that_lasts`, with 140, 250 and 600 ms. In the fault case the renames now stay at 8 ms.

**Cost.** None that we know of. A delay under 100 ms is still tolerated.
