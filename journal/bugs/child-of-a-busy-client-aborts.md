# child-of-a-busy-client-aborts

**Found by** an independent test of the clients.

**How it showed.** A Python worker that was forked beside eight calling threads died of SIGABRT, after 84 to 1,344 forks.

**Cause.** [As for a watcher](child-of-a-watcher-aborts.md), the child inherited a poller that listed threads which it did not have. A fork waited only for watches and followers.

**Fix.** Every use of gRPC now passes the same gate. A fork holds new attempts back, and waits for those in flight. It then ends the shared streams, after up to 1 s for the calls of event loops, which go again under their identities.

**Test.** The fault case of this name.

**Cost.** A fork waits for the attempts in flight. That is a round trip, or while the cluster is down an attempt's patience, or an import's timeout.
