# stopped-replica-gets-too-little-room

**Found by** reading, after [compressed slots](../fewer-bytes-in-the-log.md) had made the simulator fill a shared disk for good. No run has shown this one.

**Cause.** An acceptor leaves room for a replica on its disk to checkpoint its journal. For a replica that is down, `room_to_checkpoint` takes that from the sizes of the files. A compressed journal can make the snapshots grow by up to four times its size.

**Open.** The running replica and the vote log count the unpacked bytes. The folder would have to say how much its journal unpacks to, or the acceptor would have to assume the worst.
