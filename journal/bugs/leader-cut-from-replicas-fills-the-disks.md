# leader-cut-from-replicas-fills-the-disks

**How it showed.** The leader lost its links to the replicas, while its standby reached everybody. Service went on, but the log
was never trimmed. Once the acceptors' disks were full, every write was refused.

**Cause.** Only the leader trims, by reports that the replicas send straight to it. Its comparison with the standbys left those
links out.

**Fix.** Standbys get the same reports. Each leader node counts the shards of which it hears as many replicas as a trim needs,
and that count is part of the comparison. A dead replica counts against neither node. Reports come only twice a second, so an
edge in this count alone must last for the lifetime of a report before the leader gives way. That takes about four seconds from
the cut, during which no request is delayed.

**Test.** The scripts `a_leader_that_hears_too_few_replicas_to_trim_gives_way` and
`a_replica_that_returns_and_reports_to_the_standby_first_causes_no_election`, and the fault suite's case of this name.

**Cost.** One more number in a standby's ping.

**The simulator's oracle.** With `--service`, any election later than 2 s after a lasting fault counted as a failure, and seed 676 failed so. Its one fault cut the leader from one of a shard's two replicas. The log
could not be trimmed, and the leader gave way 3.8 s later, as this fix intends. No request failed. The oracle now allows one such election, and only if the cuts let the new leader hear more shards than the old one.
