# raised-quorum-ignores-replicas

**How it showed.** With one replica of three down, the log was trimmed on the other two. `grid reshape 5x1` then succeeded, and the cluster
was said to tolerate two bad disks. Those two replicas lost their disks, and the shard was gone.

**Cause.** The leader counted a shard's copies only if the shard lost a replica or was new. What had been trimmed on the strength of two
copies was not looked at when the write quorum rose to three.

**Fix.** A change that raises the write quorum treats every shard as one that loses a replica. It is refused unless that many replicas keep up,
and the log pauses until they have every slot on disk. They need *every* slot, and not only the trimmed ones, because a deposed leader of the old
epoch may still trim by the old rule. A shard with fewer replicas than the new quorum needs all that it has, and `grid reshape` says that it
tolerates fewer bad disks than the grid.

**Test.** The script `the_write_quorum_rises_only_once_that_many_replicas_hold_every_slot`, and the planted bug `raised-quorum-counts-no-copies`.

**Cost.** The write quorum cannot be raised while a replica that it needs is down or behind. The change pauses writes until the replicas' next save.
