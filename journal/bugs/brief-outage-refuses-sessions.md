# brief-outage-refuses-sessions

**How it showed.** The fault case `wide-transactions TENANTS=1 BATCHERS=16` failed in CI, and then in 3 of 48 runs. It starts 16 batchers before the replicas, waits until those serve,
and opens a session at each batcher. One batcher refused with `unavailable`, though every node was up and no outage had lasted a second. Nothing was lost, and the client libraries retry such a refusal.

**Cause.** A batcher that has failed to connect to a replica counts it as down until it answers a ping, and an idle batcher pings every 250 ms. Reads and writes are refused only once a shard has been down for a second.
Requests that open, confirm or close a session had a rule of their own, and were refused as soon as all replicas seemed down.

**Fix.** They follow the same rule as writes.

**Cost.** In the first second of an outage of all shards, such a request is now logged. If the replica that should answer it is dead, the client sends it again, and the first session stays unused until it expires.

**Tests.** The script `a_session_is_opened_through_a_batcher_that_has_yet_to_hear_that_the_replicas_are_back` fails without the fix. `a_session_is_refused_once_every_shard_has_been_down_for_a_second` holds the other side.
With the fix, the unchanged fault case passed 64 of 64 runs.

The case was also wrong in one point. If the replicas take over a second to start, a batcher may rightly refuse until it next hears from them, since service need only be normal within 2 s.
So the cases' own small client now retries that one refusal for 2 s while it opens its session. Their loads and verdicts are unchanged.

**An independent attack** restarted both replicas, reset the batcher's links to them, and sent a write and a request for a session together. Neither was refused. By reading, the only other use of the replicas' momentary state
tells a client that another batcher would be better, which refuses nothing. Nothing more was found.
