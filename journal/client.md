# The client: one session without I/O, which moves only to something better

Thirty thousand frontends run this code at once, so whatever it does on a bad day is done thirty
thousand times. It also decides whether a caller is told "did not happen" or "unknown", and the load
generator pays its cost on every operation. All its decisions are in `core::Session`, which has no
sockets or clock, so the simulator and the tests run the real thing.

Only the design below was built. The alternatives were set aside by reasoning, not by measurement.

## Finding a request

The first idea was a ring indexed by tag. But one request to a dead shard would then stop the ring
for all the others until its deadline. So the window is a slab, and a tag is a place and a count of
that place's attempts. Each place keeps its buffer. No request has a timer: the window is swept about
ten times a second, and more often only while something is overdue.

A tag for each *attempt* is what makes errors exact. A refusal rules out the attempt that it names,
even if it comes after a resend, and a failure is definite only when no attempt is left in doubt.
`Again` rules out nothing, because the batch may be logged twice.

The `pipelined` example did 2,000,000 reads in 0.208, 0.210 and 0.214 s of user time, and 0.02 to
0.03 s of system time: about 105 ns a read. That was a release build, against a local cluster on a
machine that was busy with other work.

## When to move

A timeout cannot tell a frozen batcher from a change of leader, and if every session reconnects at
each election, the reconnecting becomes the outage. So the two are asked apart. A request that has
waited 100 ms brings a ping, which a node answers by itself. Only 200 ms of silence after that starts
a search. The session dials the new pair while it keeps the old, and drops the new one if the old
answers first, or if the new one is as slow or as unwilling.

With real processes, freezing a session's batcher or unbatcher cost it 304 to 311 ms in six trials.

A node can answer pings and still be cut off from the replicas. That looks exactly like a failover,
so it is given longer than one, 500 to 800 ms, and twice as long again after each such move.

Nodes are ranked by rendezvous hashing, not drawn at random. Random choice has no way back: after a
rolling restart, the last batcher restarted would have no clients. With a ranking, a session looks
every 10 to 20 s for a node that it prefers, and a new batcher draws only its share.

The resend timer is 200 ms or twice the usual latency, whichever is longer. A fixed one would send
everything twice just when the cluster is slowest.

## What the tests found

When every node said "go elsewhere", one session opened 61 connections in 10 s, where the test
allowed 40. It was using the quick retries meant for dead nodes, and asking around for a new
membership although the nodes that it was talking to had already told it the epoch. Now a second
node that says the same sends it straight to the slow retries, and it doubts the membership only
when its own pair is silent. The test's limit was not changed.

Pings first used the tag that a draining node puts on a welcome that nobody asked for, so one could
be taken for the other. That was found by reading the two side by side.

## At home

A session with a home looked for it every 1 to 2 s, even while it was there, because that was also how its count of
exiles wore off. It now sleeps while it has its first choice, and the count is cleared by a stay of 20 s. The same
timer had been what cleared the doubled timeouts after a bad spell, so a session that such a spell drives home
still wakes once.

When one of three batchers was killed and a quarter of the load refused, we suspected that its sessions fell
unevenly on the other two. They did not: 130 and 126 of 256. A session's second choice now follows from its home
rather than from chance, which made that 129 and 127, and matters only where sessions are few. In those two
runs, of 10 s at 2.73 million a second over 500,000 files, batchers refused 20,000 and 6,000 requests in the 5 s after
the kill. So the quarter did not recur, and its cause is not known.
