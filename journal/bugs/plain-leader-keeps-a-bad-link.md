# plain-leader-keeps-a-bad-link

**How it showed.** In plain MultiPaxos on three hosts, the leader's host received no packet of over 1,400 bytes from the others. It stayed in office while its replica fell behind, and clients waited for
3.5 s or more, some for as long as the fault lasted. A link of 1 Mbit/s did nearly the same. Nothing was lost.

**Cause.** Clients of this layout are sent to the leader, and depend on its proxy leader and its replica. But a leader was compared with its standbys by the best of all the proxy leaders, and by
pings, which are small.

**Fix.** In this layout a link that lags counts towards a leader's distance from a quorum of acceptors. The existing comparison then makes it give way. One bad peer leaves it a quorum, so it stays.
Other layouts, and the rules of elections, are unchanged.

**Test.** The scripts `a_plain_leader_behind_a_bad_link_gives_way_for_good`, with the planted bug `plain-leader-ignores-lag`, and `a_plain_leader_stays_though_one_other_node_has_a_bad_link`.
The case of this name in the fault suite has real processes, and fails with that planted bug too. With real processes and eight faults of MTU or rate, no client waited for over half a second from 5 s after the fault.

**Cost.** If all the links of a plain cluster are overloaded, the lag follows the leader, and the office moves more often. With every link policed to 400 kB/s under 20,000 requests a second, one run of 20 s
had 14 elections in place of 4. It answered 42% of the requests in place of 44%, in 3.8 s on average in place of 1.3 s.
