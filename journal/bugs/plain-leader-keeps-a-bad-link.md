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

## The case failed a cluster that had no fault yet

**How it showed.** In one run of CI the same node still led 5 s after the firewall rule, though all 7,306 calls were answered and the longest gap was 0.42 s.

**Cause.** The rule drops large packets on their way to the leader, and the case's load hardly sends any. Followers send the leader votes and pongs, which are small. The large packets are
replies from a follower's replica, and that replica answers only when the leader's batcher passes over its own replica or hedges a read. That is up to the scheduler. Until it happens nothing is lost, and no node
can tell the link from a sound one.

With a counter on each follower's rule, the old case failed in 2 of 8 runs:

| Runs | First packet dropped, in seconds after the rule | New leader | From the first drop to the new leader |
| --- | --- | --- | --- |
| The 6 that passed | 0.11 to 1.26 | 0.88 to 2.04 | 0.46 to 0.79 |
| The 2 that failed | 4.58 and 4.90 | 5.27 and 5.21 | 0.69 and 0.31 |

So the system was as quick in the runs that failed as in the others. Two captures of 15 s on a very busy machine showed 127 and 162 large packets among 50,000 from the followers to the leader. The commonest all
carried `Message::Unbatcher`. CI's gap of 0.42 s fits a handover just after the case had looked.

**Options.**

| Option | Verdict |
| --- | --- |
| Make leaders probe idle links with padded marks | Not done. Every link would carry that traffic for ever, to save one pause of half a second |
| Start the 5 s at the first drop | Not enough. A leader rightly stays while only one of its two links has lagged, and the second link's first drop is again up to chance |
| Drop large packets both ways, as the scripts do | Reliable, since the leader's own messages are large, but the case would no longer test the one-way fault |
| Make both followers send something large as the fault begins | Chosen |

**The new case.** Each follower has a client that the firewall keeps from the other nodes. As the rule is set, that client sends one write of 3 kB, which its follower must pass on to the leader. The set-up fails unless both
counters show a drop. Both demands, their limits and the load are unchanged, and the 5 s still count from the rule.

It passed 40 runs of 40, on a machine of 32 cores whose load rose above 170. Both links had lost a packet within 0.04 s, and the longest gap was 0.58 s. Its control passes. With the planted bug `plain-leader-ignores-lag` it failed 4 runs of 4, on both demands: the leader stayed, and clients were stalled for 88 to 91% of the time.

## Compression made the large write small

**How it showed.** In CI the set-up failed: "a follower sent the leader no large packet".

**Cause.** The write of 3 kB was one letter repeated. From format 6 a proxy leader compresses a slot to as little as a quarter, so the write fitted a packet that the rule lets through.
The fault then began only when the load happened to send something large, as before the last mending. The case usually passed, so nobody saw that its trigger had stopped working.

**How we knew.** With the load at one request a second, the counters were read 0.3 s after the write:

| The write's names | Runs in which both links had dropped a packet |
| --- | --: |
| One letter repeated | 1 of 6 |
| Noise | 6 of 6 |

**Fix.** The names are noise, which cannot be packed below 2,250 bytes. The demands, limits and load are unchanged, and an independent review read the change.
With the planted bug `plain-leader-ignores-lag` the case failed in 3 of 4 runs on overloaded cores. In the fourth the leader changed all the same, and we did not trace why.
