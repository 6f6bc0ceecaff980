# log-takes-a-large-snapshots-room

**How it showed.** An independent review of [shared-disk-deadlock](shared-disk-deadlock.md) gave each host one snapshot of 306 MiB, and a disk with room to
write it again. Two replicas were down until the log was full. When they returned no checkpoint fitted, so nothing was trimmed and writes never resumed.

**Cause.** The log left twice its own size free. A checkpoint must write a whole file beside its old version, however small the change, so any disk with
less than about one and a half times that file free could be filled for good.

**Fix.** The log also leaves room for the largest file of any replica on its disk, and for what the log may add to it. Only space that is really free counts.
The replica may be down, so the acceptor reads the sizes from the folders beside its own, every two seconds. A log of up to 8 MiB is exempt. Otherwise a large
file that never changes, on a disk that could not rewrite it, would stop writes that work today.

A file that the replica kept as ballast would need no knowledge of folders. It was rejected because replicas that share a disk could no longer take turns.

**Test.** Storage `the_log_leaves_room_for_a_replicas_file_that_is_larger_than_itself`, the test in `node/src/neighbours.rs`, and the fault suite's case of this name.

**Cost.** On such a disk the log is full sooner. A replica that shares the disk from a folder somewhere else is not seen, and gets only twice the log.

**What is left.** In one later run of the case, with every node up, some replica had written no large snapshot after 90 s. The replicas said that their disks were too slow or
too full. We have not traced that, so the bug is open again, and the case counts such a run as showing it.
