# child-of-a-follower-aborts

**Found by** an independent test of the clients, as a variant of [child-of-a-watcher-aborts](child-of-a-watcher-aborts.md).

**How it showed.** While a thread followed an idle stream, one forked worker in a few hundred died inside gRPC.

**Cause.** A follower makes one long poll after another, so it is always in gRPC's poller, as a watch was.

**Fix.** A unary call looks like a stream of one answer on the wire. So a thread's long poll is now read as a watch is, and a fork ends it. An asyncio follower's shared stream ends before a fork if it carries only reads.
Making the fork wait for the poll was simpler, but would have cost up to 0.4 s for each worker.

**Test.** The case of this name. It has no asyncio follower.

**Cost.** Threads that follow no longer share a stream, and their connection is replaced after every 512 polls.
