# urgent-checkpoint-restarts-a-copy (open)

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

**What is still open.**

- The learner buffers at most 128 MiB. At 20 MB a second that is 6 s of the log, and a large copy takes longer. A second journal on the copier's disk would lift that bound.
  So would a leader that holds back the trim for a copier, but one copier that is stuck would then fill the acceptors' disks. Neither was built.
- A file that is replaced sooner than it can be asked for and copied never arrives. We expected the old test to pass with this change, and it did not. The replicas' state hashes alone fill its link of 12,000 bytes a second,
  so a round trip takes over a second, while the source writes three checkpoints a second. Only a source that sends whatever version it has could get through that, which would be another protocol.

**Tests.** `a_copy_goes_on_through_many_urgent_checkpoints_and_needs_no_slot_from_its_source` passes, as do two that cut the power during and after such a copy. The planted bugs are `copy-begins-again` and `copy-forgets-its-tail`.
`a_rebuild_ends_although_its_source_keeps_running_out_of_room` is unchanged, and is still expected to fail.
