# copy-leaves-its-source-too-soon

**How it showed.** In a few of a thousand seeds of `gridlog-sim --lasting` in which the log fills the disks, a replica was still copying a checkpoint 15 s after its return. Seed 4179 was one.

**Cause.** The source's journal lapsed on its full disk, so it had to write a checkpoint during the copy. The replica was told that a file had been replaced, and asked for the list of files again.
That list came from the middle of the checkpoint, so the rest of the same checkpoint replaced more of its files. A replica asked again only once, and so it turned to another peer.
That peer's snapshots were of other slots, so nearly all that had been copied was copied again.

**Fix.** A replica asks the same peer again twice, which is what one checkpoint can cost. It keeps the files that have not changed.

**Test.** `a_rebuild_stays_with_a_peer_that_writes_one_urgent_checkpoint`.

**Cost.** A replica leaves a peer that replaces its files all the time after three tries, and not two. Files that the source must replace are still copied again, which is [urgent-checkpoint-restarts-a-copy](urgent-checkpoint-restarts-a-copy.md).
