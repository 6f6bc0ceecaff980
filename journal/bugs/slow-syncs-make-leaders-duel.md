# slow-syncs-make-leaders-duel

**Found by** the fault case `slow-log-times-out-large-renames SYNC_MS=2500`, which failed on a busy machine.

**How it showed.** After one election, the two leader nodes deposed each other for over 45 s, and nothing was committed.

**Cause.** A leader or proxy leader that was silent for 0.1 s cost a new ballot, whatever a ballot cost. With such disks it takes over 10 s, and a busy machine stalls some process more often than that.
We first suspected a timeout that was too short for the disks alone. But without stalls, a failover took one ballot.

**Fix.** Silence is excused for half of the time that a vote waits for the disks, less one patience, and for at most 2.4 s. That is nothing while votes take under 0.2 s. It applies where a standby
judges the leader, where the leader judges a proxy leader or itself, and where a campaign gives up on silent acceptors. A broken link, as when a process dies, still counts at once.
The proxy leaders' pongs already carried the disks' delay. Stretching the patience itself would have slowed every resend too.

An acceptor on a slow disk now also gives a new leader the votes in flight from memory, as it already did for replicas. No rule for votes, promises or quorums has changed.

These are real processes with syncs of 2.5 s. The leader was killed, and for the next 50 s one process was stopped for 0.1 to 0.5 s after each second. Each figure is the slowest write of one run.

| Stalled | Before | After |
| --- | --- | --- |
| None | 15.0 and 17.5 s | 10.0 and 10.0 s |
| Acceptors | 22.6 s | 10.0 s |
| Leader nodes | No answer | 7.5 s |
| Proxy leaders | No answer | 10.0 s |
| All three | No answer | 10.0 s |

Those runs also delayed the handover to a better standby. That cost a stranded leader one more election in a script, and was not kept.

**Tests.** `an_election_on_slow_disks_ends_though_leaders_or_proxies_keep_stalling`, and `a_new_leader_gets_the_votes_in_flight_without_waiting_for_a_slow_disk`.

**Cost.** On slow disks, a leader or proxy leader that is cut off is replaced later by that time.
