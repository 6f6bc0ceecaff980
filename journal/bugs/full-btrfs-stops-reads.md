# full-btrfs-stops-reads

**Who found it.** An independent test of what the system assumes of its machines.

**How it showed.** Another program filled the acceptors' disks, which had btrfs. They exited over a hundred times in half a minute, and no read was answered. XFS did the same after `cp -a` had shared the folder's blocks.

**Cause.** The vote log writes over files that it has written before, and took it that this needs no room. Where blocks are copied on write it does, so the reserve held none. And any error of a write was fatal.

**Fix.**

- The log sets `FS_NOCOW_FL` on its folder, which new files inherit. An older file is deleted where it would have been recycled, so a folder of 0.2.0 mends itself.
- A write over a segment that finds no room waits and is repeated. That is safe, since no sync has failed. It covers ZFS, snapshots and reflinks.

Giving up the reserve at that point was rejected: a snapshot shares its blocks too, so that frees nothing.

**Tests.** The fault case of this name, and `a_write_waits_for_room_on_a_full_disk_that_copies_on_write`, for which `MemFs` has learned to refuse an overwrite.

**Cost.** btrfs keeps no checksums of such files, and does not compress them. The log has its own checksums. An acceptor that waits for room counts as hung, and takes part in no election meanwhile.
