# child-of-a-busy-client-aborts

**Found by** an independent test of the clients.

**How it showed.** A Python worker that was forked beside eight calling threads died of SIGABRT, after 84 to 1,344 forks.

**Cause.** [As for a watcher](child-of-a-watcher-aborts.md), the child inherited a poller that listed threads which it did not have. A fork waited only for watches and followers.

**Fix.** Every use of gRPC now passes the same gate. A fork holds new attempts back, and waits up to 1 s for those in flight before it closes their channels. It then ends the shared streams, after up to 1 s for the calls of event loops. What was cut short goes again under its identity.
A first try waited without a limit. One import to a frozen gateway would then have held back every thread, and the renewals of leases with them.

**Tests.** The fault case of this name, and `test_a_fork_cuts_a_stuck_call_short_and_it_goes_again`.

**Cost.** A fork waits a round trip for the attempts in flight. The gate took 2 µs for each call.
