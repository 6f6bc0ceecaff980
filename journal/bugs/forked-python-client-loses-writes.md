# A forked Python client lost writes

**How it showed.** A program made a `Client`, wrote once and forked. The child created one file and the parent another.
Both calls returned the same ID, and the parent's file did not exist.

**Cause.** Both processes inherited one session and its last number. They gave two writes one identity, and the second got
the first one's stored answer.

**Fix.** The session, its lock and the connections are kept for each process. A process is known by its ID and by a count of
forks, since an ID can come round again. A child opens its own session and connections, and never uses or closes its
parent's. An inherited `Lease` has no thread to renew it, so in the child it is lost, and releasing it does nothing.

**Tests.** `clients/python/tests/test_forks.py`.

**Cost.** One session and one connection for each child that uses the client.
