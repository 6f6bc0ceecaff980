# small-messages-break-many-streams

**Found by** an independent test of the fix of [small-messages-break-a-shared-stream](small-messages-break-a-shared-stream.md).

**How it showed.** 128 streams on one connection, each with one call in a message, got `too_many_data_frames`. So did 32, in one run of three.

**Cause.** The HTTP/2 library has one budget of small frames for a connection, and each stream brings its own window of them.

**At first it stayed open.** gridlog's own clients use one such stream. hyper 1.13 still does not pass on h2's setting for the budget, which is half of the connection's window.
A window that is large enough for every stream would let one connection hold about a gigabyte of small frames, so that was not done.

**Fix.** That of [far-gateway-fails-a-batch](far-gateway-fails-a-batch.md).

**Test.** The fault case of this name.

**The test was wrong in one way.** It opened its streams while the first were already sending, and failed once when the gateway refused one for memory, as the manual says it may.
It now opens them all first, so the bursts are simultaneous. The old gateway broke the first connection in two runs of two.
