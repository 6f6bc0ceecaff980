# half-sent-slot-delays-failover

**How it shows.** Promise D22 is that a standby takes over within about 120 ms. [The check of the promises](../checking-the-promises.md#the-check-of-0af7b01c) once saw a write or a read wait 149 ms for a frozen leader,
on a nearly quiet machine. A script then froze the leader at each millisecond between two of the standby's pings. These are its times from the freeze until the standby leads. Nothing is lost in either row.

| The leader's last slot | The standby is the first leader node | It is the second |
| --- | --: | --: |
| Reached all acceptors and the proxy leader, or there was none | 93 to 105 ms | 106 to 118 ms |
| Reached one acceptor of three | 143 to 155 ms | 140 to 164 ms |

A leader that was killed at such a moment was replaced after 148 and 161 ms. The real run kept no record of its messages, so this is its likely cause and not a proved one.

**Cause.** A standby asks the acceptors 105 ms after the leader's last pong, plus 12.5 ms for each rank. That is the first row. It holds back if any acceptor has voted in the leader's ballot in the last 90 ms, and asks again 20 to 30 ms later.

A vote does not prove that the leader lives. The leader sends a slot to each acceptor and to the proxy leader in turn, and can stop between two of those. The proxy leader learns of the slot from the one vote, waits 50 ms
for a quorum, and then relays the value to the other acceptors. They count that as a sign of the leader. So the worst case is 50 + 90 + 30 = 170 ms, and a little more where rounds of voting take time. With that relay withheld, the script's standby
began its ballot within 118 ms at every phase.

**Fix.** A proxy leader says in each `Accept` how long ago it got the slot, and the acceptor dates the sign of life back by so much.

A killed leader also took about 100 ms to replace, although every node saw its connections reset at once, since the acceptors had heard from it within 90 ms.
An acceptor whose link to the leader has broken now reports no sign of life until that leader calls again. One acceptor that still hears it is enough to hold a standby back.

That alone made things worse. The acceptors' word had also kept two standbys apart, since each then waited for a random time. Now both campaigned at once, and could split the acceptors:
2 of 13 kills with real processes stopped service for 455 and 488 ms. The scripts had only one standby. Standbys now go 25 ms apart, and 24 more kills had gaps of 7 to 58 ms.

**Tests.** `a_write_waits_at_most_120_ms_for_a_leader_that_froze_in_the_middle_of_a_slot`, which was the expected failure, and `a_leader_whose_links_have_all_broken_is_replaced_at_once`.
