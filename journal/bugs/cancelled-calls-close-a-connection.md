# cancelled-calls-close-a-connection

**Found by** a review of users' reports.

**How it showed.** If over 20 calls were cancelled or timed out before the gateway had accepted them, it closed the connection. Other writes ended as `unknown`, and watches ended.

**Cause.** The gateway left h2's `max_pending_accept_reset_streams` at its default.

**Fix.** It allows as many as can arrive between two turns of the connection's task, which bounds them anyway. h2 remembers 8,192 streams that the gateway itself has reset, which is more than a connection's 1,024 calls.

**Test.** The fault case of this name.
