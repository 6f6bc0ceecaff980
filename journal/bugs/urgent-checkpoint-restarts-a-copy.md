# urgent-checkpoint-restarts-a-copy (open)

**How it showed.** In a few of a thousand seeds of `gridlog-sim --lasting` in which the log fills the disks, a replica is still copying a checkpoint 15 s after its return. Clients are served meanwhile.
We traced two. One was [copy-leaves-its-source-too-soon](copy-leaves-its-source-too-soon.md). In the other, two replicas were copying from the third. When the first had finished, the log went on,
and the source's journal lapsed. Its checkpoint replaced every snapshot, so the second replica, which had nearly finished, copied them all again. The simulator's chunks are 256 bytes, and a copy takes it 7 s.

**Cause.** A copy is of use only with the slots that follow it. A source whose journal has lapsed does not have those, and it counts as a copy of the log again only after a checkpoint.
That checkpoint lets the acceptors trim the slots, so it ignores the hold of a peer that is copying.

**What was considered.** Nothing was changed. If the source put its checkpoint off, the log might not be trimmed until the copy had ended, and on a full disk that stops all writes.
If it kept the old files for the peer, it would need the room that it lacks, and the peer would still lack the slots. Give the disks more room.

A copier could instead keep the first manifest that it was offered, take each snapshot in whatever version it finds, and keep the live log itself meanwhile. A snapshot may be later than its manifest, so that would load.
But at 20 MB a second the log is gigabytes by the end of a large copy, which needs a second journal or a new bound on memory. It has not been built.

**Test.** `a_rebuild_ends_although_its_source_keeps_running_out_of_room` is expected to fail.
