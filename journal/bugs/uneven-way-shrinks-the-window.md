# An uneven round trip made a client refuse its own requests

**How it showed.** An independent review of [send-window-sticks](send-window-sticks.md) gave a scripted session a round trip that kept changing. At 2,000 reads a second on an idle cluster,
it refused about half of them itself with 0 to 200 ms, and nearly all with 0 to 400 ms, for as long as that lasted.

**Cause.** Each ping was measured against the quickest. Most were therefore slow, and the window shrank more often than it grew.

**The first fix caused a new bug.** It allowed for the unevenness of any ping that was late even behind the smallest window. But a ping alone cannot tell an uneven way from a queue of the tenant's other sessions.
So sessions that overloaded a batcher together let its queue grow, and the simulator showed a p99 of up to 1.7 s. Besides, 11 of 40 seeds still refused requests with 0 to 400 ms.

**Fix.** A welcome now says how long the ping waited for the node to read it. A node counts from the start of the round in which bytes may first have reached the socket, so it errs towards too long.

- If the ping waited for over 25 ms, the batcher is behind, and nothing is allowed for. If that wait explains the ping, the session only shrinks its window.
  It no longer drops to the smallest window to measure the way, which left a busy batcher idle.
- Otherwise the delay was on the way, and the session allows for it at once, up to 400 ms. It forgets that after 10 s in which no late ping has borne it out.
- A ping that is later still may have queued in a narrow network, which a smaller window does mend. Until pings have been on time for 10 s, only those behind the smallest window then count as unevenness.

| In `gridlog-sim --service`, of the 69 seeds below 400 in which the batchers are narrowest | Miss the promise |
| --- | --: |
| With no allowance at all | 8 |
| With the first fix | 25 |
| With an allowance only while the batcher keeps up | 8 |
| And without measuring the way when the batcher's queue explains the ping | 1 |

**Test.** `an_uneven_round_trip_makes_no_session_refuse_its_own_requests` and `nor_does_one_that_varies_by_400_ms` find no refusal in 40 seeds each of six ranges, from 30 to 150 ms up to 0 to 400 ms.
`other_sessions_queue_at_the_batcher_is_not_taken_for_an_uneven_way` shows the first fix's bug, with a wait of 989 ms. See also `nor_is_a_queue_in_the_network`,
`the_way_is_not_measured_again_while_the_batchers_queue_explains_the_pings`, and `the_wait_to_be_read_counts_a_connections_own_queue_and_a_long_round_but_no_earlier_request`.

**Cost.** A welcome has one more field, and a node reads the clock once more in each round. A queue in the network grows to 450 ms, and not 50 ms, before a session first shrinks its window.
Sessions that fill one narrow network together can still take each other's requests for unevenness, and so keep a longer queue there. Neither was measured with real processes. [An overloaded batcher was](read-wait-omits-a-stall.md).
A round trip that varies by more than 450 ms is treated as an overload of the network, so a session may refuse requests then.
