# child-of-a-follower-aborts

**Found by** an independent test of the clients, as a variant of [child-of-a-watcher-aborts](child-of-a-watcher-aborts.md).

**How it showed.** While a thread followed an idle stream, one forked worker in a few hundred died inside gRPC.

**Cause.** A follower makes one long poll after another, so it is always in gRPC's poller, as a watch was.

**Fix.** Long polls always go on the shared stream, which ends before a fork if it carries only reads. The fork waits until the followers' threads have left their attempts, and they begin none until it is over.
The first fix read each poll as a watch is read, which [leaked connections](forks-leak-a-followers-connections.md).
Making the fork wait for the poll was simpler, but would have cost up to 0.4 s for each worker.

**Test.** The case of this name. It has no asyncio follower.

**Cost.** A fork makes a follower check its gateway and ask again. It waits for a poll to end by itself if other calls share the stream.
