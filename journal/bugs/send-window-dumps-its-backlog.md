# send-window-dumps-its-backlog

**How it showed.** After the fix of [send-window-sticks](send-window-sticks.md), one of the simulator's 200 seeds with finite capacity collapsed. Its batchers were
the narrowest part. For at least 4 s after a flood had ended, they spent half their time on requests whose callers had long given up.

**Cause.** A session took a ping that was slow behind its smallest window for proof of a longer way, and went back to the window that it had had before. But that ping
can also wait behind the tenant's other sessions. The earlier window was unlimited, so the session put its whole backlog in the socket, where nothing can be refused.

**Fix.** The session goes back to its earlier window only if that ping took within an eighth of the time of the one before. Otherwise it grows the window by doubling.

**Test.** The client's `pings_that_wait_behind_other_sessions_do_not_lift_the_limit`. In the seed, service is now normal within a second.

**Cost.** If the way becomes much longer and also uneven, a session may refuse some of its own requests while its window doubles. A queue that happens to take the same time
twice still passes for a longer way.
