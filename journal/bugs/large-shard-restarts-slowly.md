# large-shard-restarts-slowly (open)

**How it shows.** A shard of 30 million files, or 2 GiB, served again 6.4 s after its only replica was restarted on four cores. Promise D24 says
that service is normal within 2 s after any fault ends. The documents of 6d81b22 admitted the exception, but that excuses nothing.
A shard serves without a pause if one of its replicas stays up.

**Cause.** A replica answers from memory, and serves only once it has loaded all its snapshots and replayed its journal.
[The replay is bounded](shard-restart-replays-too-long.md). The load is not: it takes a second for every 4 to 10 million files.

**What cannot be fixed.** No design keeps the promise for every size. After all replicas have restarted, the shard's data is only on disks. If those
deliver `B` bytes a second, at most `2B` bytes are in memory 2 s later. Take a shard that is much larger than that, under reads that are spread evenly
over its files. Nearly every read then needs the disk, and a disk serves far fewer reads than memory did. So service is not normal.

**What could be.** Loading a partition when it is first asked for would let a lightly loaded shard of many small volumes answer sooner. A large
volume would need snapshots that can be searched on disk. Neither has been tried. More shards make each load shorter.

**Test.** The case of this name in the fault suite, which is expected to fail.
