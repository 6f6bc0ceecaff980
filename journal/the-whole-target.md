# The whole target on real machines

## The question

This was written before the machines were borrowed. **Do 36 servers carry 3.9 million operations a second for ten minutes on 2 billion files, and what do four faults cost at that load?**
The faults are a zone that loses power and returns, a proxy leader that dies, a leader that freezes, and a replica that is destroyed and rebuilt. One machine cannot hold the files, and cannot lose a third of its power.

Since [the trial of layouts](layouts-of-36-servers.md), slots are [compressed](fewer-bytes-in-the-log.md), a payload gets its slot only once the acceptors have it, a sidecar's clients use shared memory, and the planner's moves no longer starve.

The scripts ran first on one machine, with 11 hosts, 200,000 files and 10,000 requests a second. That found one fault in them: the freeze of the leader also hit its successor, as it had once before.
