# forget-ends-gateway-followers

**Found by** an independent test of the fix of [forget-ends-waiting-followers](forget-ends-waiting-followers.md).

**How it showed.** Of 100 Python followers that waited for their streams, one `stream forget` ended 4 to 6.

**Cause.** A gateway makes a new follower for each read, which knew nothing of deletes. So a `forget` between the last poll of one read and the first of the next looked like a loss.

**Fix.** A response for an absent stream has the follower's `last_delete`, and the Go and Python clients send it with their next read. So the gateway keeps nothing. A client or a gateway of 0.2.0 skips the field.

**Test.** The fault case of this name.

**A fix that was dropped.** The gateway remembered each absent stream for four seconds, and the case then passed 20 runs of 20. But nothing counted or limited that table, which any caller could grow with new names.
