# shared-disk-deadlock

**How it showed.** Each host had one disk of 600 MiB for its acceptor and its replica. Two replicas were down until the log had
filled the disks. When they came back they served reads, but saved nothing, and writes never resumed.

**Cause.** The vote log grew until 64 MiB were free. The replica beside it then had no room for a journal or a checkpoint, so
nothing became durable and the log was never trimmed. Spare segments counted as room, though no replica could use them.

**Fix.** The log leaves twice its untrimmed size free, padding included: once for a journal, and once for a checkpoint
(`votes/space.rs`). The disk is full with less than 64 MiB beyond that, and until a sixteenth of the log has been trimmed. It used
to need 128 MiB to recover, which a small disk never had. The rule asks nothing of the replica, which may be down.

When free space is short, all spares but the reserve and the next segment are freed. The untrimmed size now counts every segment
that holds an untrimmed vote, since a late vote for an early slot hid the rest. The order of writes is unchanged.

**Test.** The storage tests in `vote_log/space.rs`, above all
`the_log_leaves_room_for_a_replica_to_save_it_whether_it_is_commands_or_padding` and
`spare_segments_are_freed_when_the_disk_is_short_of_space`. The fault suite's case of this name.

**Cost.** The log gets a third of the free disk, even if no replica shares it, so writes stop three times as soon when trimming
does. Spares that are freed may be taken by another program. A snapshot that is larger than the room which is left was
[a bug of its own](log-takes-a-large-snapshots-room.md).

**The case's set-up** demanded 100 MB of state before the replicas return. On a quiet machine slots are small, and the log now stops at 99 to 100 MB, so
half of the runs gave no verdict. It now takes 90 MB as enough if two acceptors are full. An independent review asked for such a floor, well above the 64 MiB that the bug left free. Its load, its disks and its demand are unchanged.
