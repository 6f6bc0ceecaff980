# replica-move-stops-two-servers

**Found by** an independent test of the log's core.

**How it showed.** With one server of three down, the leading server's replica was given another port. At about one move in seven, that ended its acceptor with no resume record, and nothing was served.

**Cause.** `Change::could_elect` does not know that the move ends the whole process. The stop begins just after the change, while the leader is still probing, so `Leader::poll_stop` resigns and invites no heir. After 0.3 s `Acceptor::poll_stop` finds no leader and lets go. This was read from the logs and the code.

**Open.** No fix has been tried. The next step is to invite an heir from a probe too, and let the acceptor wait while it has had no enrolment in its epoch.

**Test.** The fault case of this name is expected to fail.
