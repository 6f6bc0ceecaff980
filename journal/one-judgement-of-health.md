# One judgement of health

**The problem.** An independent review found that trouble looked healthy. With a full shard, or with 16% of requests
refused, the status page said "Every node is doing its job". `gridlog status` exited 0 with no node up, and called a volume
"at rest" while the planner failed to move it again and again. There were three judgements: a list of complaints in `status`,
rules about quorums in the page's JavaScript, and 19 alert rules. Each knew of troubles that the others did not, and none knew of
cut links or of the planner.

**The design.** Nodes report facts. One pure function, `Health::of` in `client/src/admin/health`, turns one survey of
them into a list of troubles, and all four outlets show that list. [The guide](../docs/health.md) has the rules. Thirteen
alert rules and both other judgements were deleted. Six rules about trends remain, because they need minutes of history.

Of the options below, only the chosen ones were built, so there are no figures to compare.

**A rate of refusals from one survey.** Counters are totals since the start, and a rate needs two readings.

- Two surveys, a second apart, would slow every `status`. One second also misses a client that is backing off.
- Chosen: each node keeps two totals for each of the last ten seconds. This is the only history on a node. It uses the plain
  counts of admitted and refused requests, so it does not depend on how flow control works.

**Cut links.**

- The transport knows when a call fails. But a link through a stalled relay or middlebox stays connected, and delivers nothing.
- The roles' pings cover only the peers that a role chooses between. An acceptor's votes to a replica go one way, and nobody pings along them.
- Comparing what one node says it sent with what the other says it heard needs no new message. But a link would look
  healthy as soon as the protocol had routed round it, which is when an operator should still be told.
- Heartbeats between all pairs would make a million connections among a thousand nodes.
- Chosen: heartbeats on the links that have been used. An idle one carries the existing `Hello` message every two seconds, and no
  new connection is made. This is in the node's driver and decides nothing, so the simulator's seeds are unchanged. Its cost in a
  large cluster has not been measured.

**Alerts.** Prometheus cannot call the function, so a node runs it and serves the result at `/cluster/metrics`. If every node
were asked for that, each would survey all the others, so only the leaders are. A leader that is cut off would then report a dead
cluster. Alerting only on what all leaders agree on would hide the cut itself, since each blames the other side. So the rules take the reports with the most answers.

**Severity follows the exit status.** At first critical meant only that some requests cannot be served. That made a diverged replica and
one acceptor's full disk warnings after two minutes, where their alerts had been critical at once. An independent review objected, and
both are critical at once again. A divergence may be a bug that has given wrong answers, and the acceptors of a column hold the same
votes, so their disks tend to fill together. The same review found that a missing `-health` scrape job silenced every such alert, so that
now has an alert of its own.

**Seen on real processes,** each once, on a busy machine. All but the last had TLS and a split volume.

| Trial | `gridlog health`, or the same list in `status` |
| --- | --- |
| 10,000 requests a second, with a split under way | All was well in 40 of 40 calls |
| 1.5 million a second, offered to two shards with one lane each | Exit 2: 18% refused. All was well 12 s after the load ended |
| Renames fill a volume's routing table while a partition must be cut | A warning that 14 moves in a row had failed, with the error |
| The leader is cut off from every acceptor, and the cluster carries on | Exit 1, naming the links from both ends |

**What it leaves.** With a shard down the planner cannot read the volumes on it, so it plans no move and reports no failure. The
dead shard is reported. Refusals of a tenant that floods count like any others, and make the cluster critical although the
other tenants are served.
