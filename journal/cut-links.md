# Cut links

**The probe under "Giving way" has been replaced** by [a comparison of distances](lasting-faults.md), which also covers slow links.

## The problem

An independent check cut the links between the leader and the acceptors, and nothing else. A standby could reach
everybody. The leader kept its place, and the cluster refused most writes until the links came back. One dead acceptor
and one cut link did the same. Release 0.1 had no such fault, because it had only the relayed path.

There were three causes.

1. Every slot first tried the short path, on which the leader's assignment never reached the acceptors. The proxy leader
   relayed the value only after a timeout.
2. The proxy measured each round from its first attempt, and set the next timeout to four times that. So each timeout
   lengthened the next, up to 1.6 s.
3. The leader judged itself only by whether the log moved, and the log did move.

A fourth fault appeared while we wrote the test. If one acceptor is down and a replica cannot hear a second, the replica
can neither count two votes nor reach a read quorum to fetch the slot. It stopped for good, though the proxy knew
that the slot was chosen.

## Falling back

| Option | Cost while all is well | Cost while a link is cut |
| --- | --- | --- |
| The proxy always forwards the assignment, and always confirms to replicas | One more message for each acceptor and each replica, in every slot | None |
| The leader pings the acceptors, and tells proxies which columns to avoid | The leader's work grows with the columns | None, but it does not help a replica |
| After a failure, relay for a while and then try the short path again | A hiccup turns the short path off for that while | Each new try stalls the whole log for 25 to 50 ms |
| **After a failure, relay, and send one payload in every 100 ms by both paths** | None | One payload in 100 ms is sent twice |

We built only the last. The others were rejected on the costs above, which are counts of messages and not measurements.
A hiccup does not cause a fallback, because the short path counts as failed only if some acceptor voted on the relayed
copy without having voted on the short one.

A replica that has waited 20 ms for a slot asks the proxies whose payloads it holds to confirm them. A proxy remembers
its last second of assignments for this. The replica renews the request for as long as the votes for a confirmed slot never
arrive, so the extra messages stop by themselves when the link is back. Our first version renewed it whenever a confirmation
came before the votes. In a cluster of 200 nodes that is usual, since acceptors pace their announcements, and one hiccup
raised a proxy's messages by half for good. The simulator's count of messages caught it. It then caught the same rise again:
the replica forgot each late vote for a slot that it had delivered, so it never counted a quorum, and kept asking.

We considered letting a replica learn a slot from one vote and the leader's commit index, as Raft does. That is safe only
if the index belongs to the vote's own ballot. Ours is merged across ballots, so it would have been a change to the
protocol's core for the sake of a rare fault.

## Timers

A proxy now times only rounds that needed one attempt, which is Karn's rule. Our first plan stopped there, and that is
wrong: once the acceptors become slower than the timeout, every round is retried and none is ever timed. So new rounds
keep the doubled timeout until one succeeds at the first attempt, as TCP does. A failure of the short path does not
double it, because waiting longer would not have helped.

## Giving way

With the fallback, a leader that is cut off from the acceptors serves at full speed. But it cannot hold an election, so it
cannot fill a hole or admit an acceptor that has restarted. It therefore probes the acceptors once a second. If no
election quorum answers, it invites a standby, and the next one after each further failure. A standby campaigns only if
its own probe finds a quorum, and the leader goes on until it is deposed. So when all leaders are cut off, nothing changes.

## The result

On real processes on one busy machine, with 20,000 operations a second for 6 s, one run each:

| | Refused | p99 of writes | p99 of reads |
| --- | --: | --: | --: |
| Before (`949bdb3`) | 21,942 | over the timeout | 706 ms |
| After | 0 | 2.6 ms | 1.9 ms |

The tests are in `crates/log/protocol/tests/scripts/cut_links.rs`.
