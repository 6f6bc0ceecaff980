# Three large servers

With production settings, one machine of 32 cores held 1.1 million operations a second at 0.3.0. More than half of the servers' CPU went to passing messages and waking threads.

## What the studies had found

A prototype ran each zone as one process, with links by value, a fixed beat and pinned lanes. Its threads other than the lanes took 4.1 cores where they had taken 9.6, and it held 1.5 to 1.6 million
in short trials. Spinning lanes, io_uring, UDP, one connection for each peer and doing without the journal gained little or nothing. Near its limit the median jumped to 25 to 76 ms, and nobody knew why.

An independent review found that it could lose an acknowledged write. After a revert, the first member to hear an echo restarted the process, and the acceptor was then believed on its resume record.
It also found the queues unbounded, and the fixed pauses in place of those that slow disks and large clusters need.

## The design

**Members stay members.** The membership, the wire and the log do not know of processes, so any cluster can be changed by a rolling restart. The launcher groups a machine's members by one function, `Config::processes`.

**The replica is a member of its own.** The prototype had leader, proxy, acceptor and replica in one. But a member's roles are fixed for life, so such a cluster could not have given its log a process
of its own on gaining a second shard, and the healer would not have replaced its replicas. Its one thread would also have been full at 2.7 million (estimated from 59% at 1.6).

**With several shards, no replica shares a process.** With the batchers in it, a command that crashed one shard would leave the others with no way in. So that was not measured.

**A revert.** A member that hears the echo sets a flag of the process, which every member reads in each round before it sends or stores anything. An acceptor that stops serving, for any reason,
leaves its resume file and its folder with the process. Each member looks at both as it ends, so whichever is later clears the record and sets the votes aside.

**Links by value** are in the endpoint, and share its budget for each class and its rule for dropping. They stage a round's messages until the flush. The first draft pushed them at once,
which would have let a vote leave before the resume record of the same round was written.

**A batcher's failure must not cost a reload.** The first draft ended the process on any error. A batcher whose port was taken, or a new one without its certificate, would then have kept the acceptor
and the replica restarting. Such a member is now started again within the process.

**The beat** is `Beat::end_round`, which `Host::poll` calls, so the simulator runs it too. It counts clients' requests, and the batches and reads that carry them. Lateness counts from the beat's deadline.
