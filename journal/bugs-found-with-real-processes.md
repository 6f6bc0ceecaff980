# Bugs found with real processes

All by `crates/cli/tests/faults`, in its first runs. None gave a wrong answer.

**A leader that could speak but not hear stopped the cluster for 51 s.** The test that cuts each
role off in one direction *passed*, within its minute of patience, but was oddly slow; timing each
case showed where. The deaf leader went on sending a tick every 50 ms, the acceptors voted for them,
and so they told the standby that a leader was at work, until the leader's window of slots was full.
Now a leader that hears no proxy does not tick, and the case took 0.55 s. The lesson: a generous wait hides a slow recovery,
so the time that a failover takes needs a benchmark of its own.

**A client with short timeouts never left a deaf unbatcher.** The same test. The unbatcher answered
pings but got no results. A session moved when its oldest request had waited 0.5 to 0.8 s, and with a
timeout of 0.4 s no request ever grew that old. Now the wait is carried over from requests that time
out, until some result arrives.

**A replica with an old disk said that it was serving.** The test restored an old disk, waited for
`serving`, and killed the shard's other replicas; the shard was then stuck, for the log had been
trimmed past the old disk. Having heard nothing of the log yet, the replica took itself to be level
with it. Reads were safe, since each waits for its watermark, but a rolling restart that trusts
readiness would have done just what the test did. Now a replica serves only once it has heard how
far the log is committed, and has applied that far.

**A rename between volumes could hang for as long as one of two proxies was down.** Found later, when
the tests that kill and that stop each role failed together; the replicas had repeated a half 600 times.
A replica moved to the next proxy for each repeat, and again for each refused connection. Two steps
round a ring of two led back to the dead one every time. A proxy is now passed over only once it has
been tried.

## Halves that always went to the dead proxy

The test of a rolling restart failed once, on a busy machine: with one of two proxies stopped, some volumes were
held for 60 s. Replicas had repeated their halves 610 times, and their link to the dead proxy had failed ten times
a second, once for each repeat. A repeat gave up on the proxy in use if anything had been sent there, and a
dead link passed the turn back. With steady renames between volumes, something always had been sent, so every
repeat went to the dead one. Now a repeat stays with a proxy that a dead link has just chosen. A million
seeds had not found it, probably because their clients are too few to keep halves coming.

That mend was a special case on a turn that fresh halves, repeats and reports of room all shared, and it was the
third. Repeats and reports now each have a turn that nothing else moves, so each comes to every proxy. A test
tries every pair of events between them, with two to five proxies.
