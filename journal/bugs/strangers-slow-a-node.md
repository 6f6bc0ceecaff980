# strangers-slow-a-node

**Found by** reading the manual's list of limits. It had no test.

**How it showed.** A link that opened after many callers without a key had to wait for all their handshakes.

**Cause.** Callers were served in order of arrival, in two queues. Pending handshakes took their steps in that order. And while 512 were pending the node stopped accepting, so a link also waited in the kernel's queue, which moved by 512 in 250 ms.

**Fix.** The only thing known of a caller before its handshake is its address, so addresses take turns, through the `FairQueue` that already orders tenants. The kernel's queue cannot be reordered.
So the node goes on accepting, and holds up to 4,096 unread sockets, within half of its spare file descriptors. When those are full it drops from the longest line, but only if the lines are long.
Thousands of hosts that reconnect at once therefore still wait in the kernel, and are not dropped.

We did not give members' addresses priority. That needs their names resolved, fails behind address translation, and does nothing for clients.

**What it cannot do.** A caller waits behind those from its own address, and for one step of each other address. The HTTP port is unchanged.

**Tests.** `transport/tests/endpoint/strangers.rs` counts the handshakes that are answered before a link is open.

**Cost.** Up to 4,096 more file descriptors during a storm.
