# The Python client threw away each slow lookup

**How it showed.** An independent test of what the clients assume delayed the name server by 2.2 s. Two calls of 10 s failed, though a plain channel
connected in 4 s.

**Cause.** Each health check that timed out made a new channel.

**Fix.** A channel to a name is kept for its first 8 s if it has yet to answer. Longer checks alone were tried first and failed, since each call's
deadline cut one short.

**Test.** The fault case of this name.

**Cost.** None.
