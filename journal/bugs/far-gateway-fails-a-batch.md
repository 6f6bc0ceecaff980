# far-gateway-fails-a-batch

**Found by** an independent test of faults that other systems' users have reported.

**How it showed.** Through a gateway 80 ms away, a Python batch of 3,000 creates with 4,000 bytes each took 13 to 17 s, and 206 to 316 of its calls failed. Release 0.2.0 took 1.4 s.

**Cause.** The fix of [small-messages-break-a-shared-stream](small-messages-break-a-shared-stream.md) had cut each stream's window to 64 KiB, so any call or shared stream sent at most that in a round trip.

| Option | Verdict |
| --- | --- |
| Restore the window | It brings the other bug back |
| A connection's window of 64 MiB, since h2's budget for small frames is half of it | A connection could hold that much unread, and three stalled streams would still use the budget up |
| Read ahead from hyper's body | hyper gives the window back for whatever is read, so the frames only pile up later |
| More streams in the clients | It helps neither a large call nor anybody else's client |
| Use h2 without hyper | Chosen |

**Fix.** The connection's task takes every frame from h2 at once, joins small ones, and gives the window back only as the handler reads. The socket yields after each 64 KiB, so h2 never holds more frames than those.
A stream's window is 1.6 MiB, and a connection's is still 8 MiB. That also mends [small-messages-break-many-streams](small-messages-break-many-streams.md).

**What went wrong.** With the larger window, a gateway that stopped closed its socket with requests unread. The kernel then reset the connection, and the caller lost answers that had been sent.
`a_gateway_that_stops_answers_exactly_the_calls_that_it_has_run` failed every time. The gateway now reads until the caller closes.

**Figures.** The batch took 1.1 s, with no failure.

**Cost.** About 250 lines that hyper had supplied, and one more copy of each request's bytes.

**Test.** The fault case of this name, and `far-gateway-fails-large-calls`.
