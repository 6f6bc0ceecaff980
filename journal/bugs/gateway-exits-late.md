# A gateway took 12 s to exit

**How it showed.** An independent test sent SIGTERM to a gateway of a frozen cluster, with a caller that stayed connected. The manual promises 11 s.

**Cause.** It waited 11 s for its callers, and then a second to close its own sessions.

**Fix.** It closes them during the last of those seconds, when every call has ended.

**Test.** The fault case of this name.

**Cost.** None.
