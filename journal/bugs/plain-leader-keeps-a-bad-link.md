# plain-leader-keeps-a-bad-link

This bug is open.

**How it showed.** In plain MultiPaxos on three hosts, the leader's host received no packet of over 1,400 bytes from the others. It stayed in office while its replica fell behind, and clients waited for
3.5 s or more, some for as long as the fault lasted. A link of 1 Mbit/s did nearly the same. Nothing was lost.

**Cause,** from reading. Clients of this layout are sent to the leader, and depend on its proxy leader and its replica. But a leader is compared with its standbys by the best of all the proxy leaders, and by
pings, which are small.

**A likely fix,** which has not been tried, is to count lagging links in a plain leader's distance from the acceptors, so that it gives way.

**Test.** The fault suite's case of this name, which is expected to fail.
