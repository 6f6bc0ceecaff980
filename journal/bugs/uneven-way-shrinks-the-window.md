# An uneven round trip made a client refuse its own requests

**How it showed.** An independent review of [send-window-sticks](send-window-sticks.md) gave a scripted session a round trip that kept changing. At 2,000 reads a second on an idle cluster,
it refused about half of them itself with 0 to 200 ms, and nearly all with 0 to 400 ms, for as long as that lasted.

**Cause.** Each ping was measured against the quickest. Most were therefore slow, and the window shrank more often than it grew.

**Fix.** When a ping is late even behind the smallest window, the session allows for that much unevenness, up to 250 ms. It refuses nothing while the window grows back.
It forgets the allowance after 10 s in which no late ping has borne it out. The wait that a batcher tolerates could not simply be raised, since every overload would then have so long a queue.

**Test.** `an_uneven_round_trip_makes_no_session_refuse_its_own_requests`.

**Cost.** A session cannot tell an uneven way from a queue of its tenant's other sessions. When several sessions of a tenant overload one batcher, their requests may wait longer there.
The allowance is 250 ms, but that is no bound, since the base round trip then rises too. In a model whose batcher reads 4 to 64 sessions in order of arrival, the slowest ping rose from 200 to 300 ms
to 630 to 930 ms. If the model's batcher reads one request of each session in turn, nothing changes. This was not measured with real processes.
In the simulator, whose batchers read a tenant in order of arrival, requests [waited for up to 1.7 s](flow-promise-is-not-kept.md#what-is-left) in all.

**What is left.** With 0 to 400 ms, a session may still refuse most requests for the first five seconds or so. `nor_does_one_that_varies_by_400_ms` shows that, and is expected to fail.
Less unevenness can do it too. Of 40 seeds of that test, some requests were refused in 2 with 30 to 150 ms, in 2 with 0 to 200 ms, in 6 with 50 to 300 ms, and in 11 with 0 to 400 ms.

Three further rules were tried in the model, and none helped: raising the base only after two equal pings, limiting the allowance to the range of the last 16 pings, and refusing nothing while the window grows.
A ping alone cannot tell a queue from an uneven way. The next thing to try is for the batcher's answer to say whether it is behind with reading.
