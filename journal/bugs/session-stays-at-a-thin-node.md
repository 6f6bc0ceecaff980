# session-stays-at-a-thin-node

**Found by** an independent test of the fix for [reader-on-a-thin-link-stops](reader-on-a-thin-link-stops.md), which had caused it.

**How it showed.** One of two batchers' hosts could send only 1 Mbit/s. A gateway that read pages of 1 MB never left it, and every read failed.

**Cause.** While a frame was slowly arriving, the session took the thin link for its own, and had no motive to move.

**Fix.** Only a trial can tell whose link it is. So the session leaves as it would for any late results. It stays for slow frames only in the 20 s after such a move.

**Test.** `a_session_leaves_a_node_whose_own_link_is_thin`.

**Cost.** A client on a thin link of its own gives up a part of an answer every 20 s. One that moves from one thin node to another stays there for up to 20 s.
