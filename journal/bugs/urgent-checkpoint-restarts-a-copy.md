# urgent-checkpoint-restarts-a-copy (open for a large file on a full disk)

**How it showed.** In a few of a thousand seeds of `gridlog-sim --lasting` in which the log fills the disks, a replica is still copying a checkpoint 15 s after its return. Clients are served meanwhile.
We traced two. One was [copy-leaves-its-source-too-soon](copy-leaves-its-source-too-soon.md). In the other, two replicas were copying from the third. When the first had finished, the log went on,
and the source's journal lapsed. Its checkpoint replaced every snapshot, so the second replica, which had nearly finished, copied them all again. The simulator's chunks are 256 bytes, and a copy takes it 7 s.

**Cause.** A copy is of use only with the slots that follow it. A source whose journal has lapsed does not have those, and it counts as a copy of the log again only after a checkpoint.
That checkpoint lets the acceptors trim the slots, so it ignores the hold of a peer that is copying.

**What was considered.** If the source put its checkpoint off, the log might not be trimmed until the copy had ended, and on a full disk that stops all writes.
If it kept the old files for the peer, it would need the room that it lacks, and the peer would still lack the slots.

**What was mended.** A snapshot may be later than its manifest. So a copier now fetches the manifest first, and keeps the slots that its learner buffers during the copy. When the source replaces a file, the copier asks for the new list.
If the placement is the same, and it holds every slot between the two manifests, it keeps the old manifest and all that it has copied, and takes only the missing files in their new versions. Such a copy needs no slot from its source.
In a script whose source lapses every second, a copy of over 2 s now ends with one load.

That left two ways to fail. The learner buffers at most 128 MiB, which is 6 s of a log of 20 MB a second. And a file that is replaced sooner than it can be asked for and copied never arrives.

**The second fix** begins only once a copy has been interrupted or has proved useless, so a copy from a healthy peer is unchanged.

- The copier moves the furthest slots of its buffer to scratch files, and gives them back to the learner shortly before they are due (`catch_up/spool.rs`). We first meant to write a real journal. But a slot may enter that only once the epoch before it
  is known, which takes the load. A spooled slot keeps its epoch, and is only a late message. The files count as no copy of the log.
- It asks again with `Question::RetainedCheckpoint`, which is new in format 5. The source then keeps each listed version when it replaces it (`storage/src/checkpoint/retained.rs`): on its disk within half of the free space,
  or else in half of the memory of the journal's backlog. The question says from which slot the copier has the log. An older checkpoint is not retained, since copying it to the end would be wasted.

No timeout or setting was added. Sending fewer state hashes might have passed the old test, whose link they fill, but would not help a file that is slow to copy.

**On real processes,** [a script](tests/urgent-checkpoint-restarts-a-copy.py) copies 47 MiB at 5 MB a second from peers with 50 MiB free, under 40,000 writes a second. Before, the copy was restarted 71 times in 90 s, and never ended.
Our first version failed too, though it passed every other test: it left the journal's reserve alone, and a disk that is too full for a journal has nothing else. With half of the reserve, the replica served after 17 and 15 s.

**What is still open.** A file fails as before if it fits neither in that memory (4 to 64 MiB) nor in half of the source's free space, and takes longer to copy than the source takes between checkpoints. The source then has room for
the current version and the next, and a third can stay only if checkpoints stop. That would stop the trimming of the log for as long as the slowest copier likes, so we left it. A file system that cannot exchange two names retains nothing.
A slot that the copier never receives costs one more copy.

**Why no third fix was made.** Until the copier has them, the old version's bytes must be somewhere. The case that is left has no room for them on the source's disk, and its test demands that trimming goes on, so the source must replace them.
Lending the memory that the state does not use would pass that test, whose replica has no limit. It would leave the same bug for a replica that is near its limit, and would put the bound on memory at risk, so we did not do it.
Only a copy of ranges of keys, each of its own slot, needs no old version. That is a new format of snapshots. Meanwhile the copier turns to its other peer, and room on either's disk ends it.

**Tests** are in `replica/tests/replica/lapsing_source.rs`. `a_rebuild_ends_although_its_source_keeps_running_out_of_room` is unchanged, and now passes.
`one_copy_is_enough_although_it_outlasts_many_versions_of_a_file_and_the_buffer_for_slots` needs both parts. Others cut the power at either end, damage a spooled page, and give the copier a small disk.
The three tests of the first fix now use a source that retains nothing, so that they still mix many checkpoints. `a_rebuild_ends_although_its_source_has_no_room_to_retain_a_file` is expected to fail.
The planted bugs are `copy-begins-again`, `copy-forgets-its-tail`, `copy-spools-nothing` and `source-retains-nothing`.

**Cost.** During such a copy, both disks may lose up to half of their free space.
