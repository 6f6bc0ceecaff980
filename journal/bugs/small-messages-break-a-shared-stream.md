# small-messages-break-a-shared-stream

**Who found it.** An independent test of assumptions about libraries.

**How it showed.** A generated client sent 20,000 calls, one in each message, and the gateway closed the connection with `too_many_data_frames`.

**Cause.** h2 charges each small unread frame against half of the connection's window. Both windows were 1 MiB, so that ran out long before flow control held the sender back.

**Fix.** hyper does not pass on h2's setting for that budget. So a stream's window is now HTTP/2's initial 64 KiB, and a connection's is 8 MiB. By arithmetic that is enough for five stalled streams of the smallest calls on one connection.
gridlog's clients use one.

**Cost.** A connection may hold 8 MiB of unread requests in place of 1. A request of 1 MiB takes at least 16 round trips.

**Test.** The case of this name.
