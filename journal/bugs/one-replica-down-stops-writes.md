# one-replica-down-stops-writes

**Open, and no safe fix exists.** It is what remains of [tolerance-ignores-trimming](tolerance-ignores-trimming.md). Its fault case has the same name.

**How it shows.** A shard has only as many replicas as trimming waits for, such as two with a write quorum of 2. One is down. The log is no longer trimmed, and writes stop once it is full.
No default layout is like that. `init` says so of one that is, and a change that leads to it needs `--force`.

**Why it stays.** Such a cluster promises that an acknowledged write survives one bad disk. So each write must stay on two disks. With one replica left, the second can only be an
acceptor's, and those are finite. Each way out gives up something that matters more:

| Option | Why not |
| --- | --- |
| Trim on the one replica, at once or when the log is full | A cut link is enough to set that off. One bad disk then loses every write since, which the guarantees rule out |
| Have the acceptors keep a checkpoint in place of the log | They would need a replica's disk, its state transfer and its checks. That is a third replica |
| Refuse only that shard's writes | The slots of all shards share the acceptors' files, and a replica must apply every slot in order |

**What an operator can do.** A third replica prevents it. So does a spare, since the healer rebuilds such a shard after one absence. Without either, `member replace` ends it,
and `member remove --force` accepts one copy.
