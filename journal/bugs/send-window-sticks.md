# A longer round trip made a client refuse its own requests

**How it showed.** A session's round trip rose from under 1 ms to about 52 ms. It then had 8% of 5,000 requests a second answered, on
an idle cluster, and refused the rest itself.

**Cause.** A slow ping shrinks the send window. The base round trip was measured again only once the window was at its smallest, and rounding up
kept it just above that. A test of many round trips showed more: after any rise of over 50 ms, the window took so long to shrink and grow
again that some requests were refused.

**Fix.** If a smaller window has not made the next ping quicker, the session sends one ping behind the smallest window. If that is slow too,
the way is longer: it becomes the base, and the window gets its old size back. The session refuses nothing until it knows which it is. The
window also rounds down, and the base is forgotten with its connection.

The gateway uses this code. The Go and Python clients have no such window.

**Tests.** `no_rise_of_the_round_trip_makes_a_session_refuse_its_own_requests`, and the case of this name.

**Cost.** Under a real overload, a session now and then sends only eight requests for one round trip.
